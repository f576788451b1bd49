# A neighbour's stalled disk held up orders on other links

**Found by.** An independent test of the core, on real processes.

**How it showed.** A node restarted while one neighbour's sync hung. Orders with chosen IDs got no answer on its other links.

**Cause.** A new ID waits for each catch-up whose peer is neither silent nor in disk trouble. A sync that never ended was never reported as trouble.

**Fix.** The neighbour now [reports its stall](hung-disk-freezes-node.md) within 3 s, which ends the wait.

**Test.** `test_a_neighbours_stalled_disk_holds_up_no_chosen_id_on_another_link` in tests/virtual/test_disk_trouble.py.
