# Outcomes that were reported lost came back after a restart

**Found by.** The seed search, in the draw `moves`.

**How it showed.** One application was told that a measured pair was void, and a later client at the other end then got that pair.

**Cause.** An end gives up its outcomes for a batch that its restarted peer missed. It dropped them only from its memory. Its log brought
them back after a power cut, which had also taken the acknowledgement that they were lost.

**Fix.** The end logs that it has dropped them, ahead of the epoch in which they are reported lost.

**Cost.** One log entry for each order that loses such a batch.

**Test.** tests/virtual/test_forgone_outcomes.py.
