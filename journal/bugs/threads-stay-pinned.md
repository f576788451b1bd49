# A thread that started while its part was pinned stayed so

**Found by.** Reading the code, in model-run testing. A real process under `CpuAffinity` then showed it.

**How it showed.** When the machine filled up, a node was given all CPUs back, but its sync thread kept only one.
So did a driver's workers.

**Cause.** Affinity is a thread's, and is inherited. The supervisor set only the main thread's.

**Fix.** Unpinning also frees each thread and descendant that has the part's one CPU.

**Cost.** A driver that has itself pinned a worker to that same CPU has it unpinned.

**Test.** `test_what_a_part_starts_while_it_is_pinned_is_unpinned_with_it` in tests/runtime/test_affinity.py.
