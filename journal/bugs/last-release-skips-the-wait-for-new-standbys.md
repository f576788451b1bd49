# Hosts of 0.4.0 take a node over before its new standby is known

**Found by.** an independent test of take-over

**How it showed.** The new release was installed, and the hosts still ran 0.4.0. While the spare and `a`'s host were down, `a` got a
new standby, which took it over at once. Then `b` was taken over too. Its former host started from a backup with the new release, while
etcd was down and the new hosts were paused. The link served in two places, and one ID was fulfilled in each.

**Cause.** 0.4.0 neither reads nor writes the notice `untold`, but a start without etcd counts on it.

**Fix.** A host [no longer takes the word of others](../start-without-etcd.md) that its folder is its latest. Its own machine must
remember that, so it does not matter who has heard of a move.

**Test.** tests/takeover/test_starts_without_etcd.py.
