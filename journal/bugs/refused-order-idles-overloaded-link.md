# One refused order emptied an overloaded link

**Found by.** Model-run testing of admission.

**How it showed.** After one tight order was refused, a flood's goodput fell from 20 a second to 0, for 90 s.

**Cause.** A flow over its share had to leave room for each other flow's last order, even one that could never get in.

**Fix.** No room is kept for an order that an idle link would refuse. An order that only just fits would have done the
same harm, so an idle link also takes any order that lasts under a tenth of the time between the other flow's orders.

**Cost.** None.

**Test.** tests/virtual/test_room_for_others.py.
