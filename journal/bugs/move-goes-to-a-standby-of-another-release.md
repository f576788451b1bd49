# A move goes to a standby that is a release ahead of the neighbours

**Found by.** an independent test of take-over

**How it showed.** The new release was installed, and the hosts still ran 0.4.0. The spare restarted, and so ran the new one. `move b`
exited 0, and the link stopped until `entlink upgrade`, as its ends spoke different wire versions. `status` said so.

**Cause.** `rules.unfitness` refuses a standby that is behind the other hosts, but none that is ahead.

**Fix.** An upgraded standby is unfit for a part whose neighbours all run on hosts of the earlier release. One such neighbour among
upgraded ones does not count, or a host that has missed an upgrade would block take-overs.

**Test.** tests/takeover/test_destinations.py.
