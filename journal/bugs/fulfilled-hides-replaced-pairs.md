# `fulfilled` hid pairs that a measured order had replaced

**Symptom.** Seed 91501282 of `turmoil --split`, and 83300569 of `turmoil`, failed as `false_void`. Workers play no part in either.

**What happened.** The requester's disk lost a batch. Both applications reported it lost, and the requester was told that it was surely void.
The receiver was then killed, and both disks went back to before the loss. Its new client got the batch, whose outcomes were on the old disk.

**The void is a limit.** It was true when it was told, and [two runs](../limits-of-outcomes.md) leave the nodes with the same disks. The audit now passes it only if an earlier client
reported that very pair as lost, and both disks were lost afterwards. `tests/audit/test_same_pair.py` shows that each condition is needed.

**The bug behind it.** In the first seed the order had been fulfilled with other pairs. The nodes asked the holder again, and took its `fulfilled` to mean that both applications
had every pair of the old record. So the new client kept 14 pairs that the requester lacked, and was never told. The audit counts a missing void after two lost disks as unverified, and did not show it.

**Fix.** A measured order's verdict vouches for the record's pairs only if the record is sealed. Otherwise unacknowledged pairs are void and in doubt, as for a failed order.
`tests/virtual/test_outdated_fulfilment.py` fails without that.
