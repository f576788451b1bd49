# An outcome that was sent arrived as 0

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Teleportation with futures in a `StructuredMessage` gave wrong bits in half of its rounds. A slice that began at an outcome began at 0.

**Cause.** A future is an `int` whose own value is 0, and `json`, `range` and `format` read that.

**Fix.** Futures become their values in structured messages, in the slices and lengths of arrays, in the numbers of a request, and in formats. Python's own functions cannot be mended, so the manual asks for `int(m)` there.

**Test.** `test_an_outcome_is_passed_on_by_its_value` in tests/netqasm/test_futures_and_rounds.py.
