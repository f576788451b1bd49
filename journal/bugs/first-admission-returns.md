# An order's first admission came back, and hid its second

**Found by.** The seed search: `turmoil` 71030364 and 12014129, and `moves` 72050784.

**How it showed.** Look-ups said `unconfirmed`, though the holder ran and had its outcome. A script in which the station kept running got `failed` for a fulfilled order.

**A wrong guess** was that [resting verdicts](../fewer-wake-ups.md#resting-verdicts) were lost. The verdicts had been on both disks.

**Cause.** A disk lost an order before its client had an answer, so the client's retry was admitted with another opening stamp. That disk then came back, and three rules took the admissions for different orders.

1. Two restarted ends kept the one that was submitted later. Both times were estimates of one instant, so a single old disk could displace the fulfilled record.
2. If only the first admission was left, the node ignored the holder's verdict, which named the second.
3. The station had counted no pair for the first admission, which passed for proof that the order had failed.

**Fix.** Of two admissions of one request, the ends keep the higher stamp. A holder that is asked about another opening names its request by `submitted`, which the node checks.
The station's count is no proof if the holder has acknowledged no pair and the station has counted for a later epoch. A retry is admitted only while one end has kept running, so its epoch is a later one.

**Cost.** An order with no acknowledged pair, which outlives an epoch and then a restart of both ends, is `unconfirmed` and not `failed` if its holder is gone.

**Later.** A client forgot `submitted` when it put an order away, after 256 later ones. It now keeps that with the verdict.

**Test.** tests/virtual/test_admitted_twice.py.
