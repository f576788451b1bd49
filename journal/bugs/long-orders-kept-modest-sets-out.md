# Long and standing orders kept modest orders out

**Found by.** Rule 5.5 of the independent check, in its run with heirs, and a test in virtual time.

**How it showed.** A modest application lost 25 to 44% of its sensing orders, nearly all for `queue`. After a burst of long orders, steady short ones lost a third.

**Cause.** Half of those refusals met the turns of standing orders, between which a set of 8 does not fit. Each flow's first standing order was excused from leaving gaps, even if that flow was over its share.
And a long order left only the reserve to the orders that must pass it, however much those were using.

**Fix.** Only a modest flow has that excuse. A long order leaves what light flows have lately asked for in short orders.

**Cost.** A flow over its share is refused a standing order whose turns would keep a modest flow's sets out. The mix's goodput rose from 146 to 154 pairs a second.

**Test.** tests/virtual/test_contested_link.py, and `test_a_burst_of_long_orders_leaves_room_for_steady_short_ones` in tests/virtual/test_room_for_others.py.
