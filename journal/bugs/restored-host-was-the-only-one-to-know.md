# A restored host starts past a take-over that only it knew of

**Found by.** an independent test of take-over

**How it showed.** Two hosts stood by for each other. One was lost, the other took its node over, and an order was fulfilled. The
survivor's folder was then restored from before that, and both hosts started while etcd was down. Neither waited for `trust-files`, and
the same ID was fulfilled again with other terms. With a spare, the restored host waits.

**Cause.** A take-over needs only the standby to know of it. Here no third host of the link exists to be asked. The restore also ends
both successors and replaces their disks, so the link serves in one place only.

**Fix.** A host [no longer takes the word of others](../start-without-etcd.md) that its folder is its latest. Its own machine must
remember that, so it does not matter who has heard of a move.

**Test.** tests/takeover/test_starts_without_etcd.py.
