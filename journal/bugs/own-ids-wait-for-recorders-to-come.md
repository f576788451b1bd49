# Own IDs waited for recorders that the network did not have

**Found by.** A test on real processes.

**How it showed.** A network from 0.5.0 had no recorders yet. After both ends of a link were restored, it refused every ID that an application chose.

**Cause.** Such nodes are told of two recorders to come, so that they keep their records. The link waited for their answers.

**Fix.** The configuration marks them as yet to come. They have no order, so own IDs do not wait for them.

**Test.** tests/virtual/test_recorders_to_come.py.
