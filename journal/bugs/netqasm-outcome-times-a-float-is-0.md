# An outcome of 1 counted as 0 beside a float

**Found by.** An independent test of the clients and connectors, on real processes.

**How it showed.** `rot_X(angle=m * math.pi)` did nothing.

**Cause.** The SDK's future derives from `int`, and its own value is 0. Code in C reads that without calling any method.

**Fix.** Mending the operators was not enough, since `math.pi * m`, `[10, 20][m]` and `range(m)` never reach them. So a future no longer derives from `int`. The object in netqasm/numbers.py has the SDK's methods and passes its `isinstance` checks, and Python must ask it for its value.
`json.dumps(m)` now raises `TypeError`, where it wrote 0.

**Test.** `test_an_outcome_is_its_value_in_every_expression` in tests/netqasm/test_futures_and_rounds.py.
