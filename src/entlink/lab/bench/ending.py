"""How every replay ends: drain, cancel what is open, and let the last reports arrive."""

DEFAULT_DRAIN_S = 10.0
SETTLE_S = 3.2
"""From the cancellations to the end of the record. The audit gives news three seconds to arrive."""
