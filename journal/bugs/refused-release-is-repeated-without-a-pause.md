# A refused release was repeated without a pause

**Found by.** A reading of the fix for [programs that are given up](given-up-programs-qubits-live-on.md). No release has it.

**How it showed.** On the virtual cluster, with a paused processor and a full queue, one idle client sent about 5,000 releases a second. Each refusal also takes a place among the node's remembered answers.

**Cause.** The client repeated a release as soon as it was refused.

**Fix.** The repeat waits for the client's next line, or for 10 ms. The same case now has about 100 a second. A client that closes sends it at once.

**Test.** `test_a_release_that_is_refused_at_once_is_repeated_only_after_a_pause`.
