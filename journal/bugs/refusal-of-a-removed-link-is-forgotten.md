# An order that a removed link had refused became unconfirmed

**Found by.** The seed search.

**How it showed.** Both ends restarted as the link was removed and the lead admitted an order. The follower refused the client's second sending. When the link came back, look-ups called the order `unconfirmed`.

**Cause.** The refusal asked for no verdict, although the other disk could have the order.

**Fix.** An end that is not sure to have all orders asks for one with that refusal, as it does when its link is down.

**Cost.** None.

**Test.** Seed 1000026671 in tests/virtual/test_rare_seeds.py.
