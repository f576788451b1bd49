# The retention time left pairs at one end only

**Found by.** A review of the documents' exceptions against the five promises.

**How it showed.** Measured pairs that an application never saved were erased, and the other end was not told. A client that
was only paused lost its pairs in the same way.

**Cause.** The lead filed an order after the retention time, whatever the two ends still owed. Only stored pairs were voided
first, by each end's own timer.

**Fix.** The lead notes that the time is up, and files the order once both ends have given up their unacknowledged pairs,
which voids them. An end waits for a client that is connected but silent, or whose lifeline holds. A client that answers
pings gets a round to save them, and is then told to report the rest as lost. Receivers now have lifelines too.

**Cost.** Outcomes stay on the disk for as long as their client is paused. A receiving client uses one more file descriptor.

**Test.** tests/virtual/test_last_words.py.

**What else was considered.** Voiding on time alone, which the first test asked for. A paused client has the pairs in its
socket and hands them over when it wakes, so that void would be false.

The first version also voided measured pairs after both nodes had restarted. Seed 7696 of the turmoil then had a false void, as two old
disks had lost the acknowledgement.
