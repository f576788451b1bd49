# Four flows took every place in the queue

**Found by.** Model-run testing of admission.

**How it showed.** Four flows placed day-long key orders until they were refused, and got 96, 24, 6 and 1 places. They had
booked 4% of the link. A newcomer's order for one pair was refused as `too_many_orders`. Three flows did the same with
standing orders.

**Cause.** Each flow may take three quarters of what is left of the reserve. That leaves some time for ever, but places are whole.

**Fix.** `shares.has_place` serves both kinds of place. Whatever others hold, a flow gets an equal part of three quarters of the
reserve, rounded up. The bound is now on flows: 128 can have places at once.

**Cost.** A link can have 288 orders with the default reserve, where it had 128. In the virtual cluster, so many key orders were all
fulfilled across a restart of the lead.

**Test.** tests/policy/test_admission.py.

## A few places were still too few

Floods can keep patient orders waiting for nearly their whole deadline, so a modest flow needs as many places as it sends orders in that time. On an overloaded link, a flow within its share may
now have up to 32 queued orders, while the link has under 160. Beside five floods, three applications with 8 orders a second got 76% of them, and now get all. One with 20 a second went from 59% to 81%.

A limit of 24 gave that one only 65%. It did better in mix 9306, which lasts only 2 s and is still an expected failure: its modest application got 15 of 38 orders, where it gets about 8 now and got about 9 before.

## The wait was the cause

More places only treated the symptom: with an equal part of all 128, and 48 for a modest flow, mix 9306 reached 0.37. Where places are short, a modest flow's order now takes the rank of the most urgent flow's orders,
if those behind can afford it. Over eight seeds, mix 9306 rose from 0.20 to 0.99, and an application with 25 orders a second from 0.69 to 1.00. On real processes, one got 161 of 161 orders, where it got 143.
The extra places are gone. A flood of urgent sets beside them gets a tenth less. A restart puts such an order back at its deadline.
