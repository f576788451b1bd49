# After a slow spell, `client.links()` went on calling a link `down`

**Found by** an independent test of [the fix for slow links](link-that-admits-nothing-is-healthy.md).

**How it showed.** A node restarted while the round trip was over 1 s. Long after the delay had ended, its applications still saw `down`, though orders were fulfilled.

**Cause.** An end of an idle link may time no round trip for a long while. Only an operator's `inspect` asked for one, and the test had looked only through that.

**Fix.** An end that finds its link too slow probes its peer in each housekeeping, which is every 2 s.

**Test.** `test_an_idle_link_recovers_although_no_operator_asks` in tests/virtual/test_too_slow.py.
