# An order that had been read in full waited for its deadline

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A reader with `auto_ack=False` meant to acknowledge after its loop. The loop ended only at the deadline, and the order failed.

**Cause.** The loop waited for the outcome, and the outcome for the acknowledgement.

**What failed.** A loop that had the full number of pairs was made to end after a second with no acknowledgement. That [broke slow savers](slow-saver-loses-its-order.md), and was undone. The client cannot tell a reader that will acknowledge after its loop from one whose other thread is still saving, and the second needs the loop for any replacements.

**Not chosen.** Fulfilling the order without the acknowledgement would break the promise that a lost disk's pairs are made up. A new line could tell the client that the other end has saved every pair, but two readers that both acknowledge after their loops would still wait for each other.
That line would not be safe either. Take two programs that have read every pair and acknowledged none. One acknowledges after its loop, so the loop must end. The other has a thread that is still saving, and exits when its loop ends, so the loop must not.
The library sees the same calls from both. Only the second worked in 0.4.0, and ending its loop would lose its key.

**Where it stands.** The behaviour is that of 0.4.0, so the script still shows it. The outcome is true, and the reader has every pair. The manual had a gap: it now says that the loop waits for the last acknowledgement, and how a reader that saves in batches knows a block that may be the last. A copy of the script that follows that rule holds.

**Test.** `test_a_loop_waits_for_a_slow_saver_and_gets_the_replacements` in tests/client/test_late_readers.py holds the loop to the manual. A strict expected failure beside it shows the wait.
