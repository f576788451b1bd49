# Key orders ignored weights

**How it showed.** Weights of 10 to 1 gave two like key orders 1,792 and 1,793 pairs. An order that stated a shorter deadline got six times the other's pairs.

**Cause.** Bookings shared the link's gaps in proportion to the pace that each needed.

**Fix.** Each booking gets its booked part of the gaps, and the flows divide the rest by their weights. Weights of 10 to 1 now give about 5.6 to 1, since each order has booked 7%.
A flow gains nothing by placing several orders.

**A bug that this uncovered.** A booking whose part of the gaps just equalled its pace was always about to need an instalment, so the lead reviewed it every few microseconds.
The seed search found that. A booking now gets its instalment if one is due within 20 ms.

**Test.** tests/virtual/test_sharing.py.
