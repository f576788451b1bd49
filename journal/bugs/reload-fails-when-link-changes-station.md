# `reload` failed when a link moved to a new station

**Found by.** Model-run testing of the operator's tools.

**How it showed.** After `driver use simulator`, about one reload in four exited 2, though the link then served.

**Cause.** The new station starts before the old one has given the link up, fails, and is started again. `reload` took
the first failure for the last word.

**Fix.** A new part's failure counts only if it still stands a second after the running parts have reloaded. We did not
reload those first, as one that is paused would then hold up every start.

**Test.** tests/runtime/test_moved_links.py.
