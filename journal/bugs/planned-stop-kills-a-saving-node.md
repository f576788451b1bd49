# A planned stop killed a node that was waiting for its disk

**Found by.** A test on real processes.

**How it showed.** With syncs of 4 s, `entlink up` stopped and exited with 0. Tickets were then in doubt, and the bill was `incomplete`.

**Cause.** A stop needs up to three syncs, and every stopper killed after 5 s.

**Fix.** A node shows that it has begun its last syncs by ignoring SIGTERM. The supervisor, a hub's foreman, `stop` and `restart` then wait for up to a minute. The supervisor logs any kill. To log the closing first would only have moved the limit to syncs of 5 s.

**Cost.** A stop of a node whose disk hangs takes a minute.

**Test.** tests/runtime/test_slow_stops.py.
