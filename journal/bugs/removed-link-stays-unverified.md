# Open: a removed link's bill can stay unverified

**Found by.** A test of usage that failed once [under injected stalls](../tests-that-fail-by-luck.md).

**How it showed.** Node a was removed, and b was killed within 0.1 s of the reload. The bill of a:b had the right figures, but stayed `unverified` from that second on, also after further restarts.

**Cause.** An end that has restarted vouches for a removed link only if its disk says that it had every order at the removal. Otherwise it must ask its peer, which is gone. By our reading, b had answered the reload before it had saved that. A node that is down during the reload shows the same every time.

**What was tried.** We first suspected late recorders, and a restored disk. Twelve such cases all ended `complete`. No fix was tried. A reload could wait for the sync, but that would not help a node that is down. Its bill could be `presumed`, as it is when both ends crash.

**Test.** `test_a_removed_link_s_bill_is_settled_though_its_last_end_is_killed` in tests/runtime/test_usage.py is an expected failure.
