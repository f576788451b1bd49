# Steps of planning multiplied windows by orders

**Found by.** A test on real processes.

**How it showed.** With 1,000 open windows and 90 long orders on one link, the lead answered no order on any link. With 3,400 windows that overlapped, each reload stopped it for over a second.

**Cause.** Each window's unclaimed part walked all orders, for each batch of pairs and for each queued order. Each restored order sorted all windows. The check against the hardware summed all overlapping windows for each window.

**Fix.** One pass over the orders gives all the windows' claims. The windows' sums are kept in a `Timeline`, which finds a peak without walking them. The check against the hardware is one sweep with running sums. It counts a window only from when it was reserved, so a clock that goes back cannot end one that began in the past. A batch of measured pairs also worked out every booking's claim on every queued order, which is now done only if the bookings are to get more.

**Cost.** The first long order after a change of windows builds the timeline, which walks them once. So does the judgement of each new window or long order.

**Test.** tests/virtual/test_planning.py counts the calls of five kinds of step, with 100 and 1,000 windows, and with 6 and 60 orders.
