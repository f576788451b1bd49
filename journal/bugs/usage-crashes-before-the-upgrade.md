# `entlink usage` crashed while the nodes still ran 0.4.0

**Found by.** An independent test of the upgrade, on real processes. Version 0.4.0 does not have it.

**How it showed.** Between installing this release and restarting the nodes, the command ended with a traceback and no output.

**Cause.** A field of the page of figures had changed its type, when dropped days came to be recorded. Nothing caught the decoder's error.

**Fix.** A page that cannot be read counts as no answer. Its link is `unavailable`, the report says why, and the other links have their figures.

**What else we tried.** A draft kept the old field's place and read it. That is code for old peers alone, and 0.4.0's `complete` is the word that we no longer trust, so we did not keep it.

**Test.** `test_figures_that_cannot_be_read_are_unavailable`.
