# A recorder that was down could leave with the only copy of some bills

**Found by.** Reading the code.

**How it showed.** Only one store got an order, both nodes lost their disks, and that store's recorder went down. `recorder remove` accepted it.

**Cause.** It was enough that the twin had once been in step, since the nodes keep what it has lacked since. They do not if they lose their disks.

**Fix.** The twin must also have no gap of its own, and none since it was last in step.

**Cost.** If such a gap is in both stores, a recorder that never returns needs `--force`.

**Test.** `test_a_recorder_that_is_down_stays_if_it_may_have_what_its_twin_lacks` in tests/runtime/test_leaving_recorders.py.
