# One wrong wall clock billed the wrong hours, and displaced kept days

**Found by.** a review of the documented limits

**How it showed.** A lead whose clock jumped a day at a time put each order in another day, and dropped real days to make room.

**Cause.** The lead named each order's hour on its own clock's word.

**Fix.** link/usage/calendar.py. The follower tells its time in each session, after a jump, and hourly. If the ends differ by over a minute and the link's clock is clearly nearer to the follower's, that one counts. The time that two old disks may lack now ends by the later of the two clocks.

**Test.** tests/virtual/test_wall_clocks.py. A quarter of the search's seeds let followers overrule their leads.

**What else was considered.** The median of the lead's, the follower's and the station's wall clocks gains nothing where the station shares the lead's machine, since one jump then moves two votes. The link's clock follows no jump. It cannot name the hour itself, as it may drift by 26 minutes in 90 days, and a driver's need not be a time of day.

**What stays.** Two machines that have disagreed ever since the station's booted look the same whichever is right. The station's machine then wins.
