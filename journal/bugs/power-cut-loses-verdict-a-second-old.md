# A power cut lost a verdict that both nodes had had for a second

**Found by.** An independent test of the core, on real processes. The review of 0.4.0 found it too, and showed that a sync which grew the file could erase such a verdict.

**How it showed.** One machine ran everything, and lost power a second after an order was fulfilled. Both nodes then called the order `unconfirmed`.

**Cause.** The verdict of two patient clients rested for 1.9 s, to share a later sync. The library also held a verdict back for up to 25 ms, to send it with the release.

**Fix.** Resting verdicts are gone, and with them unflushed writes and the peers' `Hurry`. The library sends a verdict at once. Nodes still accept `patient` and `hurry`, which have no effect.

**Cost.** See [one writer](../one-writer.md).

**Test.** tests/link/test_saved_verdicts.py, and tests/storage/test_one_writer.py.
