# A move goes to a standby that is a release ahead of the neighbours

**Found by.** an independent test of take-over

**How it showed.** The new release was installed, and the hosts still ran 0.4.0. The spare restarted, and so ran the new one. `move b`
exited 0, and the link stopped until `entlink upgrade`, as its ends spoke different wire versions. `status` said so.

**Cause.** `rules.unfitness` refuses a standby that is behind the other hosts, but none that is ahead.

**Still open.** No fix has been tried. A move could refuse a host whose release differs from that of a neighbour's host.

**Test.** An expected failure in tests/takeover/test_open_standbys.py.
