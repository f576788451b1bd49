# A host that is cut off from etcd accepts a revoked token (partly open)

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it shows.** After `app remove`, the token works at that host until it reaches etcd or gets an export.

**Why no fix is possible for a whole cut.** In one run, a host reaches only its clients, since etcd and the other hosts are down. In the other, it is cut
off from them, and the operator removes an application. The host sees the same in both, and must serve on in the first.

**What does hold.** The removal is never confirmed for that host. If it has a lease or answers probes, the command fails and names it.
Otherwise the command names it as not answering.

**What was tried.** In the commit "Try passing versions on in the answers to probes", a host sends its version to an asker that has an earlier one. Each case ran once, on real processes.

| The host has lost | The packed file has | 3 s after `app remove`, the token |
|---|---|---|
| etcd | 712 bytes | is denied |
| etcd | 91,545 bytes, padded with removed links | works, as the file does not fit a datagram |
| etcd and the other hosts | 717 bytes | works |

So it mends one case. It was removed because an answer that is too large is not sent at all, and its sender then seems silent.
A whole fix needs a transfer in parts, and a rule for versions that a restored etcd has given up. That is possible, and was not built.

**Test.** `test_a_removal_fails_while_a_running_host_has_not_heard_of_it` in tests/takeover/test_etcd_faults.py. For a host that has lost only etcd the bug is open, and an expected failure beside that test shows it.
