# Pairs that both applications had saved were called void

**Found by.** Model-run testing on real processes.

**How it showed.** A receiver saved and acknowledged a block while its node was dead, and closed with no error. After the
retention time the requester was told that all 2,048 pairs were void.

**Cause.** `close` gave up after 0.9 s and said nothing, and the node took a missing acknowledgement for a loss.

**Fix.** Such a void is [marked in doubt](../voids-in-doubt.md). `close` returns what was not recorded, and a later
client hands that in.

**Cost.** One more note on the record when a client other than the first reports a loss. Nodes now also void, in doubt,
where they used to stay silent, so a program discards some pairs that both ends have.

**Test.** tests/virtual/test_voids_in_doubt.py and tests/client/test_unrecorded.py.
