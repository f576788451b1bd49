# A restart shrank a key order's booking

**Found by.** A test on real processes.

**How it showed.** The follower was down for 5 s. A key order that needed a sixth of the link then failed, while later orders got five times its pairs.

**Cause.** The lead counted the outage's pairs before it heard that they were lost, and lowered the booking to what seemed to be left. After a longer outage that was nothing. No rule raised a booking, so later orders also took the time that it needed to catch up.

**Fix.** A booking gives up time only for pairs that both ends have acknowledged. One that has lost time books what it now needs, if all of that was promised to nobody and its application has no limits. Going back only to the first pace would have failed the order after an outage of 20 of its 50 s.

**Cost.** A booking that runs ahead frees its time one batch later, which is at most 3 s.

**Test.** tests/virtual/test_planning.py.
