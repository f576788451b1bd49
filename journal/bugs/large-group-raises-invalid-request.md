# A large group raised `InvalidRequest`

**Found by.** An independent test of groups.

**How it showed.** A hopeless group of 64 links raised "1024 calls are already waiting" in place of its refusal. A group with a deadline of 6 ms could raise `InvalidRequest` too.

**Cause.** The search for counter-offers stopped waiting when its time was up, but went on asking, and its quotes counted as the application's calls. The short group's first leg had a deadline under the least.

**Fix.** The search stops with its time, and a group's quotes count towards no limit on calls. A first round starts late enough for a valid deadline.

**Cost.** None.

**Test.** `test_a_large_group_stops_asking_for_offers_when_its_time_is_up`, `test_groups_own_questions_count_towards_no_limit` and `test_the_shortest_rounds_are_valid`, in tests/virtual/test_groups.py.
