# An order that had been read in full waited for its deadline

**Found by.** An independent test of the clients, on real processes.

**How it showed.** A reader with `auto_ack=False` meant to acknowledge after its loop. The loop ended only at the deadline, and the order failed.

**Cause.** The loop waited for the outcome, and the outcome for the acknowledgement.

**Fix.** A loop that has had the full number of good pairs ends once nothing has been acknowledged for a second. It can be entered again, for pairs that replace later losses.

**Not chosen.** Fulfilling the order without the acknowledgement would break the promise that a lost disk's pairs are made up. Ending the loop at once would make a reader that saves in another thread miss such replacements.

**What is left.** A reader whose other thread takes over a second for its last save must now loop again too. And an order with so many lost runs that some are settled still waits, since the client cannot count its good pairs.

**Test.** tests/client/test_late_readers.py.
