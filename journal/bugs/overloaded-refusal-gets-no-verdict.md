# An order that was refused as `overloaded` ended `unconfirmed`

**Found by.** The seed search, during a model-run [review of changed tests](../changed-tests.md): `mixed` 880042, and five more of 10,800 seeds. No release had it.

**How it showed.** A node gave up on an order that its lead had admitted, and refused it. Both ends later restarted. Look-ups then said
`unconfirmed`, though the client still ran.

**Cause.** Such a refusal used to be `link_down`, which a client answers with a verdict. It became `overloaded` on a link that is up, which a
client does not answer. So the order stayed open with no verdict, and its client had forgotten it.

**Fix.** The refusal says `needs_verdict`, unless the request never left the follower's line. Sending a verdict after every `overloaded` would
have doubled the requests of a flood.

**Later.** A client that died at once, or was of 0.3.0, still gave no verdict. The node now records its own refusal as the verdict, as it does for its other refusals of admitted orders, and the holder's replaces that.
`test_an_order_that_was_admitted_and_then_refused_is_not_unconfirmed` shows it.

**Test.** `test_an_admitted_order_that_is_refused_as_overloaded_gets_its_holders_verdict` in tests/virtual/test_regressions.py.
