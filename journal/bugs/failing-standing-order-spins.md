# A failing standing order kept its node busy

**Found by.** The seed search, with `--draw standing` 92001112.

**How it showed.** The node kept asking to be woken at once.

**Cause.** The new check on restored orders set the order's alarm again at each look, while its grant waited to close.

**Fix.** It is set once.

**Cost.** None.

**Test.** tests/virtual/test_restored_orders.py has the seed.
