# A hub told an application about another's pair

**Found by** an independent stress test of 0.4.0.

**How it showed.** A third application moved a guessed pair ID in a program, and joined it to more and more new qubits. It could join 7 to another application's pair, and 10 to an ID that no pair had.
So it learnt that the pair existed, and how large its state was. A node of one process gave the same answer for both.

**Cause.** The worker that runs programs took every pair of another worker's link to be held, and left it to the move to find out. The processor's check of the limits comes before the move, and went by the pair's real state.

**Fix.** A program does not start until each link's worker has said which of its halves the application holds (`SharedHalves.has_found`). All later steps see only those, as in one process.
It costs one more round trip between workers for each program that moves another worker's half. If that worker is paused for 2 s, the program is now refused as `busy` with nothing done, where its halves used to be called gone.

**Test.** `test_a_program_learns_nothing_of_another_applications_pair` in tests/virtual/test_hub_as_one_node.py.
