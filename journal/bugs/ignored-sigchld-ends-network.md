# An inherited SIGCHLD setting ended every part

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** Under a parent that ignores SIGCHLD, the first death of a part ended `up` with 0.

**Cause.** The kernel reaped the child, so `wait4` failed.

**Fix.** `up` and the launcher reset the signal. `up` also holds SIGHUP back until it can pass it on.

**Cost.** None.

**Test.** `test_a_network_survives_an_early_reload_and_a_parent_that_ignores_its_children` in tests/runtime/test_containment.py.
