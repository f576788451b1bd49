# A refused move took a waiting node's way back

**Found by.** A test on real processes.

**How it showed.** `move --to` a second standby said that nothing was moved. The node then never returned to its link's only disk.

**Cause.** The command made the destination the first standby before any check, and only the first standby was a way back.

**Fix.** A wish names its destinations, so only the version that moves a part reorders its standbys. A new standby, or a lower `--survive`, is refused if it would drop a host that a link waits for.

**Cost.** None.

**Test.** `test_no_command_takes_the_way_back_from_a_node_that_waits` in tests/takeover/test_destinations.py.
