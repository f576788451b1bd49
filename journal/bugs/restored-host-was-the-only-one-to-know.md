# A restored host starts past a take-over that only it knew of

**Found by.** an independent test of take-over

**How it showed.** Two hosts stood by for each other. One was lost, the other took its node over, and an order was fulfilled. The
survivor's folder was then restored from before that, and both hosts started while etcd was down. Neither waited for `trust-files`, and
the same ID was fulfilled again with other terms. With a spare, the restored host waits.

**Cause.** A take-over needs only the standby to know of it. Here no third host of the link exists to be asked. The restore also ends
both successors and replaces their disks, so the link serves in one place only.

**Still open.** No fix has been tried. The two hosts cannot tell this from a power cut of both. So either a link with only two hosts
always waits for etcd, or this is a limit.

**Test.** An expected failure in tests/takeover/test_open_standbys.py.
