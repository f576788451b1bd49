# A restore replaced the usage of orders that came after it

**Found by.** An independent test of upgrades and restores saw it once.

**How it showed.** Both ends lost their disks after 7 orders, served 3 more, and were then restored. The hour's row said 3.

**Cause.** Both histories wrote the same row, and only the total with the higher version stayed.

**Fix.** An order's record names the history that admitted it, and each history has rows of its own. Two histories then share only the orders that were open when they parted.

**Cost.** An open order's record is 5 bytes longer, and an archived one 9.

**Test.** `test_a_row_has_the_orders_of_both_histories_that_have_added_to_it` in tests/virtual/test_usage_of_old_disks.py.
