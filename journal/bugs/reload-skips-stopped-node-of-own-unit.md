# A reload left a removal open at a stopped node

**Found by.** An independent test of moves and drains.

**How it showed.** With a unit for each part, an application was removed and the first folder reloaded while one node was down. A later application of that name read the former one's outcomes there.

**Cause.** The first folder counted a stopped node as its own only under `entlink up`. The tests mocked a supervisor, which hid that.

**Fix.** A node also counts if its disk is in the folder, and a part of its host runs from there.

**Test.** `test_a_reload_counts_for_a_stopped_node_with_a_unit_of_its_own` in tests/runtime/test_generations.py.
