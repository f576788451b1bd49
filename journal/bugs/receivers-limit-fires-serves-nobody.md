# An alert fired for a sound link whose receiver set a limit

An independent test of the new alerts found this regression, which no release had.

Orders above a receiver's `max_pairs` fired `LinkServesNobody`, since the rule counted `over_receiver_limit` against the link. It no longer does, as tests/monitor/test_alerts.py shows.

A receiver that never reads is refused for the same reason, so it fires no alert once its orders have stopped failing.
