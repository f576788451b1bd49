# Large one-by-one orders stalled the lead

**How it showed.** On `bright`, whose links make 5,000 pairs a second, only 4 to 14% of the orders for 1,000 lone pairs were fulfilled. Hundreds of
small orders went unanswered or were refused for `cpu`, and the audit reported `share_denied` in one of three runs. On that run's link, all 63 unanswered orders came
while a large order was open at one of its nodes. So the audit was right: the large orders took the nodes' time, which no share covered.

**Causes.** The first guess was that judging was slow. It was, but timing each call into the policy showed that replanning cost five times as much.

| Cause | Fix | Before | After |
|---|---|---|---|
| If any qubit was held when the order came, or the link was busy, each pair got a herald of its own. | Pairs wait 3 ms for each other wherever four or more come in that time. | 874 heralds for 1,000 pairs | under 100 |
| After each herald, the forecast followed up to two memories' worth of pairs one by one, three times over. | Above 20 qubits it follows them in about ten lots a memory. | 970 µs a herald | 260 µs |
| A forecast beside held qubits worked out a law for every number of them, and each law visited every qubit. | It works out four for each doubling of the free qubits, and interpolates. | 16 ms for 5,000 pairs on 1,000 idle qubits | 0.5 ms |
| The margin was chosen as if the order had one hand-over. But pairs grow old in each pause between grants, and are then bound at the very margin. | An order of several grants keeps half of the life as its margin, and its pairs wait less where hand-overs are slow. | 12 to 28% kept | |
| The risk of a late hand-over was counted for each pair, though a herald brings many. | It is counted for each herald. | chances near 0 at hand-overs of 3 ms | |
| A refusal tried up to 30 smaller orders as counter-offers. | It bisects them. | | |

**Accuracy.** On 40 random orders for memories of 30 to 1,000 qubits, lots moved the forecast's mean by under a tenth of a standard deviation in 34.
The largest change was 1.9 deviations to the safe side, where two emitters fill 300 qubits just as the first come back.

**Tests.** tests/virtual/test_large_orders.py and tests/policy/test_service.py.

**What was left.** On a host that withheld much of its CPU time, one of three runs still had `share_denied`. Its records were not kept. Its nodes
refused 1,750 orders for `queue`, `qubits` or `disk`, on links that were half idle and with syncs that were slow only for want of a CPU. A refusal now names
the nodes' slowest step if they take 30% of the order's time and half as much as the queue does. It names the disk only if a sync takes twice as long as a hand-over.
