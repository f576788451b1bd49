"""Time is integer nanoseconds on a monotonic clock that counts suspension and is not slewed."""

US = 1_000
MS = 1_000_000
SECOND = 1_000_000_000
NEVER = 1 << 62

MAX_DRIFT = 401e-6
"""How far two clocks, each within 200 ppm of true, can run apart."""
MAX_SLEW = 0.101
"""The same if one is a system clock, which a time daemon can speed up or slow down by a tenth."""


def in_words(ms: float) -> str:
    """Such as `200 ms`, `2.5 s` or `1 h 56 min 40 s`. Exact to 1 µs, so it can be asked for."""
    if (rest_us := round(ms * 1000)) < 1_000_000:
        return f"{ms:g} ms"
    parts = []
    for unit, length_s in ("d", 86_400), ("h", 3600), ("min", 60):
        count, rest_us = divmod(rest_us, length_s * 1_000_000)
        if count:
            parts.append(f"{count} {unit}")
    if rest_us:
        parts.append(f"{rest_us / 1e6:f}".rstrip("0").rstrip(".") + " s")
    return " ".join(parts)
