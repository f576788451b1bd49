# A removed link's bill stayed unverified

**Found by.** A test of usage that failed once [under injected stalls](../tests-that-fail-by-luck.md).

**How it showed.** Node a was removed while b was down, or b was killed within 0.1 s of the reload. The bill of a:b had the right figures, but stayed `unverified` from that second on, also after further restarts.

**Cause.** An end that has restarted vouched for a removed link only if its disk said that it had every order at the removal. Otherwise it had to ask its peer, which was gone.

**Fix.** Once the peer has left the network, such an end counts its link as after a crash of both ends. The time since the store last heard from the link is `presumed`, or `incomplete` if tickets are in doubt. The disk notes that, so later restarts add no doubt. A restored or emptied disk still vouches for nothing, and nor does one whose peer may yet return.

**Not chosen.** A reload could wait for the sync, but that would not help a node that is down. We first suspected late recorders and a restored disk, and twelve such cases all ended `complete`.

**Cost.** One more field in the record of a removal. If the peer had vouched for the removal before it left, the time until the other end's return goes from `complete` to `presumed`.

**Test.** `test_an_end_that_misses_its_peers_removal_only_presumes_the_bill` and the next in tests/virtual/test_usage_of_old_disks.py, and `test_a_removed_link_s_bill_is_settled_though_its_last_end_is_killed` in tests/runtime/test_usage.py.
