# A client's false claim to its node's clock was believed until its first `pong`

**Found by.** A review of the limits in the guarantees.

**How it showed.** A JSON client named its node's clock, read one that was 300 ms behind, and ordered before it had answered a ping. Its pair's time limit was 300 ms too late.

**Cause.** The node bounded the client's clock by the claim from the `hello` on.

**Fix.** Until a `pong` has tested the claim, the bounds rest on the client's readings alone, as for any other client. A hub's home tells the other workers of that first `pong`.
The claim still decides at once how pings are weighed, or a crowd that dials a hub would seem slow.

**Cost.** If a node reads an honest client's `hello` late, its first orders now wait for the `pong` too.

**What is left.** A `pong` cannot show an error that is smaller than its own delay, or that a clock will later be slewed.

**Test.** `test_no_time_limit_rests_on_a_claim_that_no_pong_has_tested` in tests/virtual/test_shared_clocks.py.

**What failed.** An independent test then had a paused node admit an honest client's order a second after its deadline, as the `pong` was late. An untested claim is now enough to refuse an expired order, which can only shorten a limit.
`test_an_untested_claim_is_enough_to_refuse_an_expired_order` shows that.
