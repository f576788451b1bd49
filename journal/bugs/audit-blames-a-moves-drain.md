# The audit blamed the service for a move's drain, and for a restart that a loss hid

**Found by.** The seed search.

**How it showed.** A measured order that a node's drain held up counted as a `standstill`, and against its chance. A half that was dropped over 2 s after its peer's restart counted as `reset_within_hold`, although nearly all messages were lost meanwhile.

**Cause.** Only a link's drain counted as holding orders up, and only a loss of 1 as hiding a restart.

**Fix.** An injected drain for a move counts too, while it lasts, and so does an injected loss of 99% or more.

**Cost.** None.

**Test.** tests/virtual/test_open_audit.py, and `test_only_a_moves_drain_of_a_node_excuses_a_standstill` in tests/audit/test_not_starved.py.
