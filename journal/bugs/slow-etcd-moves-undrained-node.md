# A slow etcd moved a node after its drain had ended

**Found by.** It was a known issue after the first fixes to moves.

**How it showed.** `move` failed, etcd then made the write, and unsaved pairs were lost.

**Cause.** The command took no answer for a refusal, and ended its drain.

**Fix.** The node stays drained unless the move has surely failed, and the command says so. See the [three drains](../drains-of-commands.md).

**Test.** `test_a_node_stays_drained_while_etcd_may_still_write_its_move` in tests/takeover/test_broken_off_commands.py.
