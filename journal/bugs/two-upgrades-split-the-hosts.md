# Two upgrades at once switched only some hosts

**Found by.** A test on real processes.

**How it showed.** A second operator's dry run made the first command switch only the slowest host, whose links then stayed down.

**Cause.** Each command overwrote the one notice, a host knows only its last trial, and the command counted answers that were out of date.

**Fix.** The switch is written only over the command's own notice, once all hosts show its trial together. No trial displaces a switch that a host has yet to make.

**Cost.** After a killed upgrade, a dry run is refused until that one's notice lapses with its timeout.

**Test.** `test_an_upgrade_switches_no_host_once_another_has_begun_its_trials` in tests/takeover/test_upgrade.py.
