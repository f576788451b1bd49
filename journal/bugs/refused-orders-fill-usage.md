# Refused orders filled the usage with empty rows

**Found by.** An independent test of usage.

**How it showed.** 20,000 orders for receivers that did not exist left 900 kB on each disk, for 128 days.

**Cause.** The lead archives an order that the receiver's node declines, and made a row for it, whose key the requester had chosen.

**Fix.** An order that adds nothing gets no row.

**Cost.** None.

**Test.** `test_an_order_that_was_admitted_and_then_refused_is_not_counted` in tests/virtual/test_usage.py.
