# Scattered losses overflowed the list of lost runs

**Found by.** the independent check's drill `runs-riddled`, whose relay tells clients that single pairs are lost

**How it showed.** Lists passed 150 runs, which breaks that check's rule 1.13.

**Cause.** The link [slows an order down](full-list-costs-good-pairs.md) before its list is full, but it assumed that only a restart costs a run. One batch of 2,048 pairs can add a thousand.

**Fix.** An order that has far more runs than epochs gets a window of 22 pairs, which is the room between a settlement and the limit. The window shrinks with that room.

**Cost.** Such an order is slower.

**Wrong guess.** A fixed window stalled a client that waits for more pairs before it acknowledges, as the protocol allows. The window now doubles for each second without progress.

**Test.** `test_pairs_that_clients_lose_here_and_there_overflow_no_list` in tests/virtual/test_lost_runs.py.

**What is left.** Pairs that were committed before the first scattered loss are beyond any window, and so are those of a reader that is silent for seconds. Only the client could bound their runs, by giving up good pairs, as it once did.

**An attempt at that.** Only a window of 300 pairs for every order keeps any first report within 150 runs. We tried it in the virtual cluster.
An order of 50,000 pairs that takes 2.5 s then failed at its deadline of 60 s. A client that reads 400 pairs before it acknowledges, as the protocol allows, stood still.
Until its first `ack`, that client looks just like one that will call every other pair lost. So the list's hard bound is 512, and 150 holds only for losses that the link can see coming.
