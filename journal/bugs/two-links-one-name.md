# Two orders of one name got each other's acknowledgements

**Found by.** Model-run testing of the outcomes.

**How it showed.** A node came back empty while one neighbour was paused, and the ID was placed with another.

**Cause.** Requests were routed by name alone.

**Fix.** They go by the connection's own link, or the `peer` that they name. Both orders are served, each with its own
outcome.

**Cost.** An ID is not checked against a link that has yet to catch up.

**Test.** `test_two_links_serve_their_own_orders_of_one_name` in tests/virtual/test_retry_or_repeat.py.

**What else was considered.** Refusing while any link is behind. A node cannot tell that its disk is old, so one dead
neighbour would stop every link after each restart.
