# A neighbour's return stalled the node's other links

**Found by.** A test on real processes.

**How it showed.** 300 clients had 81,000 verdicts waiting for a neighbour. When it returned, the node answered nobody for 5 to 14 s.

**Cause.** One turn handled every parked request that had fallen due, and each such verdict sorted and counted the link's 256 stray verdicts several times.

**Fix.** A link's `Agenda` keeps 64 orders awake, besides the open ones. The rest are worked off eight at a time, with flows taking turns, in at most a third of the node's time. A new order first has the earlier requests about its name dealt with. The stray verdicts stay sorted.

**Cost.** A large backlog takes three times its CPU time to answer.

**Test.** `test_a_peers_return_is_worked_off_in_slices` and the two after it in tests/virtual/test_shed_requests.py, and the crowd `parked requests` of tests/virtual/test_work_at_scale.py.
