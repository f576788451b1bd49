"""Time is integer nanoseconds on a monotonic clock that counts suspension and is not slewed."""

US = 1_000
MS = 1_000_000
SECOND = 1_000_000_000
NEVER = 1 << 62

MAX_DRIFT = 401e-6
"""How far two clocks, each within 200 ppm of true, can run apart."""
MAX_SLEW = 0.101
"""The same if one is a system clock, which a time daemon can speed up or slow down by a tenth."""
