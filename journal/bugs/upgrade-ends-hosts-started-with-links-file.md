# An upgrade ended the hosts that had been started with a links file

**Found by.** an independent test of the operator's tools

**How it showed.** After a link had been added, every `entlink up` exited at the switch.

**Cause.** The new process checked its original options against the present network.

**Fix.** A process that is switching releases skips those checks.

**Test.** `test_all_hosts_come_back_from_an_interrupted_switch_although_their_options_are_outdated` in
tests/takeover/test_upgrade.py.
