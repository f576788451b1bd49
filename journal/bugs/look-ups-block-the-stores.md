# One application's questions kept the stores from all others

**Found by.** A test on real processes.

**How it showed.** After 1,000 look-ups a second of unused IDs, both recorders served nobody for 20 s. A crowd that asked for its usage got no answer at all. A look-up of a name with a NUL took a PostgreSQL store down. A store that was still filling could deny an order.

**Cause.** Each look-up decoded every link's note on the writing thread. No question expired, no line had a bound, and any text reached the writer's connection.

**Fix.** `records/questions.py` gives applications turns, spends a bounded amount on look-ups in each commit, and answers `is_busy` after 15 commits. A filling store answers no look-up. At the node, an application may hold only as many places as are left for others. A look-up that finds no room gets `catching_up`, and never `unknown`. A store works on 32 questions about the past at a time, and decodes only the asking node's links. Others wait for up to 5 s and then get `busy`, and each expires with its node's patience. Saying `busy` at once failed, as a crowd's repeats then took all of the CPU. The node and the store both pass over a text that cannot name an order.

**Cost.** A flood of look-ups gets `catching_up` for its excess.

**Test.** tests/records/test_look_ups.py, tests/runtime/test_shipping.py and tests/virtual/test_backlogs.py.
