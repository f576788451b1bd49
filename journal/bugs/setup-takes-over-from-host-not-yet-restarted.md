# After `takeover setup`, a serving host lost its nodes

**Found by.** an independent test of the operator's tools

**How it showed.** The hosts were restarted in turn. The last one's node was taken over, with 1,500 unsaved pairs.

**Cause.** A host with no warden yet has no lease and answers no probe.

**Fix.** No part is taken from a host that has never reported.

**Test.** `test_one_obstacle_keeps_every_part_where_it_is` in tests/takeover/test_rules.py.
