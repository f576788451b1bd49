# A planned move put a drained node back in service

**Found by.** An independent test of the operator's commands.

**How it showed.** After `drain --keep` and `move`, the node took orders on its new host.

**Cause.** Only a take-over gave the node an `Arrival`, which carries its holds.

**Fix.** A planned move gives it one too. Without etcd nothing connects the hosts' folders, so `move` says that the hold stays behind.

**Cost.** None.

**Test.** `test_a_kept_drain_goes_with_a_planned_move` in tests/takeover/test_lost_hosts.py.
