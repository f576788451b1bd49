# A role waited for ever on a broadcast from one that had ended

**Found by.** An independent test of the clients, on real processes.

**How it showed.** Bob returned without sending, and Alice's `recv` on a `BroadcastChannel` spun for ever.

**Cause.** The SDK's channel polls its sockets, and only a wait that blocks looked for an ended role.

**Fix.** The hub has one wait, for any of several sockets, which the channel uses too. That also mends `recv(block=False)`, which never returned a message.

**Test.** `test_a_role_that_cannot_go_on_ends_at_once_and_says_why`.
