# A move took a running node for lost, and skipped its drain

**Found by.** An independent test of the operator's commands.

**How it showed.** A node's host had yet to get a new certificate, so the command could not log in. `move` exited with 0, and unsaved pairs were lost.

**Cause.** Any failure to get a report counted as a lost node. One of our own tests moved a node in just this way, and passed because the pairs were made up.

**Fix.** Without `--now` or `--force`, `move` refuses a silent node that listens, that an operator has stopped, or whose host has a lease. It names every other node that it does not drain.
The original script cannot finish now, as it logs in to the unmoved node with the new certificate. It passes once it exports to that host after the refusal.

**Cost.** A stopped or hung node needs `--now`.

**Test.** `test_a_node_that_runs_but_cannot_be_drained_moves_only_with_now` in tests/runtime/test_moves.py.
