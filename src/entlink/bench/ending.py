"""How every replay ends: drain, cancel what is open, and let the last reports arrive."""

DEFAULT_DRAIN_S = 10.0
SETTLE_S = 2.5
"""From the cancellations to the end of the record. Verdicts may wait a second at each hop."""
