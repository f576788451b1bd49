# The guide's program kept pairs that its receiver discarded

**Found by.** A reading of the guide, and then a test on real processes.

**How it showed.** `stream.py` saved a block, and died with its node's disk before it acknowledged that. Its next run ended with more bits than the receiver had.

**Cause.** The block came again as lost, and the receiver was told that it was void, both rightly. But the program only skipped lost blocks, and ignored voids.

**Fix.** It deletes the pairs of a lost block and of each void, and the guide says why.

**Cost.** None.

**Test.** tests/test_guides_stream.py runs the guide's own text.
