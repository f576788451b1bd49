# A host that returned served its links a second time

**Found by.** Model-run testing of the loss of a machine.

**How it showed.** Both ends of a link were moved off a dead host, and a holder was told `failed`. The host booted again, and a
repeat of that order was fulfilled there. `status` said that all was well.

**Cause.** Nothing told a moved part from its former process, and two empty ends started a link afresh.

**Fix.** [Incarnations](../moves.md). The new ends wait until the operator vouches for them, and a neighbour stops the former ones.

**Cost.** The link needs an operator. The script that showed the bug waited for the new host to serve the link unattended. No protocol can
do that safely, as its new ends see the same whether the old host is dead or cut off. The test adds `entlink vouch`.

**Test.** `test_a_link_whose_ends_both_move_waits_and_never_serves_in_two_places` and
`test_an_order_that_failed_with_its_host_is_not_fulfilled_when_that_returns` in tests/runtime/test_moves.py.
