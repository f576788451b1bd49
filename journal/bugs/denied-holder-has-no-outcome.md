# A holder that was denied never had an outcome

**Found by.** Model-run testing on real processes.

**How it showed.** An operator removed the application of a running key order. Its holder's loop and `outcome()` raised
`Denied`, also after the deadline, and `on_event` got no `OrderEnded`.

**Cause.** A client with a newer token could still fulfil the order, so the denied client detached it rather than fail
it. The order's timer went with it.

**Fix.** A denied client ends each acknowledged order that it holds as `unconfirmed`, with the reason `node_unreachable`,
and gives no verdict. That includes plain stored orders, which used to say `failed`: one rule is easier to rely on, and
the client can neither record that failure nor learn the nodes' reason. An order that was never acknowledged still fails,
and so does one whose deadline has already passed.

**Cost.** None.

**Test.** `test_a_holder_that_is_denied_says_unconfirmed_and_gives_no_verdict` in tests/client/test_sure_outcomes.py.
