# `restore` took a disk from a neighbour that was still copying it

**Found by.** an independent test of the operator's tools

**How it showed.** A node was stopped and restored while an emptied neighbour on another host copied its archive. About 2,000 fulfilled orders became `unknown`.

**Cause.** `restore` asked only the running processes of its own folder.

**Fix.** While a node lends its archive, it keeps an empty file in `run/`, and `restore` goes by that for any neighbour that it cannot ask. The file was [not synced at first](remove-misses-a-silent-copier.md). An entry in the ledger was ruled out, as `restore` must work on a disk that cannot be read. `remove` and `apply` had the same gap, and now refuse a running node from which a neighbour still copies.

**Test.** `test_a_stopped_nodes_disk_stays_while_a_distant_neighbour_needs_it` and `test_no_running_node_is_removed_while_a_neighbour_copies_from_it` in tests/runtime/test_backups.py, and `test_the_lenders_host_knows_of_a_loan_until_its_end` in tests/virtual/test_archive_copy.py.
