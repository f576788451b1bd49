# A driver's worker kept its station from restarting

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** After an exception, a forked worker hid the death, and a thread kept the process alive.

**Cause.** A death was seen as the end of a socket that workers inherit, and no driver was closed.

**Fix.** The launcher watches a pidfd, and kills the station's process group. After an exception the drivers are closed,
and an alarm ends the process 5 s later at the latest.

**Cost.** None.

**Test.** `test_a_drivers_worker_neither_hides_its_stations_death_nor_outlives_it` in tests/runtime/test_containment.py.
