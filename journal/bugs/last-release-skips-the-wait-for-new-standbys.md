# Hosts of 0.4.0 take a node over before its new standby is known

**Found by.** an independent test of take-over

**How it showed.** The new release was installed, and the hosts still ran 0.4.0. While the spare and `a`'s host were down, `a` got a
new standby, which took it over at once. Then `b` was taken over too. Its former host started from a backup with the new release, while
etcd was down and the new hosts were paused. The link served in two places, and one ID was fulfilled in each.

**Cause.** 0.4.0 neither reads nor writes the notice `untold`, but a start without etcd counts on it.

**Still open.** No fix has been tried. Commands could refuse a change of standbys that too few hosts can hear, until all are upgraded.
That would not cover the moves that 0.4.0 has already made.

**Test.** An expected failure in tests/takeover/test_open_standbys.py.
