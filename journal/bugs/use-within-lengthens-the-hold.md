# A time of use lengthened the hold

**Found by:** An independent test of the core.

**How it showed:** Qubits with `use_within_ms` were reclaimed up to 200 ms after their hold. The order behind them was told over 0.95, and always failed.

**Cause:** The other end's time of use counts from when this end hears its acknowledgement. But the hold was first looked at when it was over, and that moment was taken instead.

**Fix:** The other end's acknowledgement has such holds looked at, as it does for an order that has lost pairs. That can cost one more command to the memory for each set.

**Test:** `test_a_time_of_use_does_not_lengthen_a_hold` in tests/virtual/test_time_of_use.py.
