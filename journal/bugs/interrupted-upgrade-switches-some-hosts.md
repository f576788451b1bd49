# An interrupted upgrade switched only some hosts

**Found by.** an independent test of the operator's tools

**How it showed.** Ctrl-C came within 0.25 s of the announcement.

**Cause.** The command withdrew an announcement that some hosts had already obeyed.

**Fix.** Once the switch is announced, it stays announced.

**Test.** `test_all_hosts_come_back_from_an_interrupted_switch_although_their_options_are_outdated` in
tests/takeover/test_upgrade.py.
