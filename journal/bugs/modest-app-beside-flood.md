# A modest application lost half of its orders beside a flood

**Found by.** Model-run testing of admission.

**How it showed.** It got 55% beside large orders, and 30% beside measured ones of 0.8 s in 0.99 s.

**Cause.** An idle link took any order. No sensing order fits behind or before such a one, so the modest application
lost whatever part of the time the flood had.

**Fix.** The harm is counted. Once a flow over its share has kept out more than about a tenth of the modest flows'
orders, it leaves its whole allowance to orders that pass it, and must rest after each order, the longer the more it
has kept out. A flow within an equal share may also use long orders' reserve. Slowing the flood from the part that it
had, and not from the whole link, cost a third of its goodput and gained nothing.

**Cost.** Here the two promises conflict. A flood order that can afford no passer shuts the link for its length, so
the modest application's loss is at least the flood's part of the time. The modest one now gets 89%, and the flood
keeps 70% of its goodput. Beside the measured flood it gets only 80%, with the flood at a third, so that case is still
open. A tolerance of 4% gave 87% there, but slowed floods on good links too. On a link that serves one sensing order
at a time, the modest share rose from 62% to 84%, and the goodput fell from 16 orders a second to 11. With later
deadlines the floods would fill the link. In the crowd of test_workloads.py the modest share is 86 ± 3% over six
seeds, up from 82%.

**Test.** tests/virtual/test_room_for_others.py.

## A second fix

The flood was blamed once for an order that kept out several, and rested only after it had done harm. It is now blamed
for each, and for more if its order is longer than the other's deadline. If the forecast shows that a modest order could
neither pass its order nor wait for it, it rests at once, so that it shuts the link for at most 8% of the time. Over
four seeds the modest application gets 92% beside the large orders, up from 88%. Beside the measured flood it gets 89%,
up from 77%. Much of the rest is lost in the 3 s before the flood is known to be one.

The two promises cannot both be kept here. An order of 0.8 s within 0.99 s falls below its confidence if one sensing
order passes it, and a sensing order cannot wait 0.8 s. So each second that the flood gets is one in which the other is
shut out. The measured flood now gets 13 orders a minute, down from 27, and the large one 110, down from 137.

In the crowd of test_workloads.py the modest application gets 86% on average, and 78 to 90% by seed. It gets 95% alone,
and 88.5% with the crowd but no flood. Most of its refusals are behind its own orders, or those of other flows within
their shares. Tolerances of 3% and a quicker slowing changed nothing that eight seeds could show.
