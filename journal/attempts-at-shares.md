# Attempts to give modest applications more

Each figure is the part of the modest applications' orders that was fulfilled, as a mean of eight virtual seeds.
The cases are the crowd of test_workloads.py on a marginal link, the thinned flood of test_excuses.py, mix 9121 with its four qubits, and two floods of groups (against no flood).

| Attempt | Crowd | Thinned flood | Four qubits | Groups |
|---|---|---|---|---|
| None | 0.869 | 0.772 | 0.755 | 0.866 |
| A flood must leave room even on an idle link, which sets time aside for modest flows | 0.822 | 0.753 | 0.771 | 0.866 |
| It must always leave room for two orders | 0.869 | 0.786 | 0.778 | 0.866 |
| Its orders give all their spare risk to those that would pass them | 0.875 | 0.772 | 0.780 | 0.866 |
| Luck excuses 1.5 standard deviations over the share, and not 3 | 0.764 | 0.772 | 0.920 | 0.868 |
| Luck is no excuse against a flow that clearly asks for less | 0.795 | | 0.844 | |
| Luck excuses only one standard deviation of lasting demand | 0.865 | | 0.823 | |
| Limited legs give all their spare risk to others | | | | 0.871 |
| They may deny 25% of the time, and not 45% | | | | 0.873 |

None was kept. They do show the cause on four qubits: four flows are each a little over their share, luck excuses them, and so they leave no room.
But a stricter test takes the crowd's modest application for a flood. The mildest version changed nothing on 120 random mixes (0.939 against 0.940), so it would have served one case only.

## Slow syncs (mix 31020)

The refused orders are for four measured pairs within 100 ms, and all have the cause `disk`. The modest application is refused just as often with the link to itself.
With `admit-all`, 66 of its 72 lone orders were fulfilled, and 532 of 616 beside one other application. Both are under the confidence of 0.95, so no rule of sharing can admit them.

## The flood that always comes first

Of two equal floods, the one that came 1 ms earlier got 0.645 of the link. A difference in what they had was ignored up to three standard deviations, as if it were luck.
Between two floods it is now evened out from one. The first gets 0.556, and the link's goodput is the same. The test is in tests/virtual/test_room_for_others.py.

## The search's seed 97002111

One application places 25 orders at one instant, each with a deadline of 28 ms and a hold of 5 ms, on a link of one qubit with syncs of up to 8 ms. All are refused for `delay`, and no other application is in their way.
Even one at a time, `admit-all` fulfils only 84 of 100 such orders. The audit owes all 25, because it judges each as if the others had not come, and one more lost order at 7 s keeps them from counting as one event.
So the report is a false alarm. Counting each owed order as ahead of the next clears it, but the audit then no longer finds a link that refuses a whole flood and idles. We left the audit as it was.

## What the kept changes cost

With these and [the reserve](lending-the-reserve.md), 15 s of `overload`, `crowded` and `fleeting` in virtual time gave goodputs of 0.956, 0.807 and 0.682, before and after.
On 120 random mixes, goodput stayed at 0.949, and no mix broke a promise.

On real processes we ran three seeds of 12 s, on three cores of a busy machine, which is far too few. The later build has other fixes too, so these medians show only that nothing fell.
`overload` went from 0.38 to 0.60 of capacity, `crowded`'s modest orders from 0.92 to 0.95, and `fleeting` from 0.25 to 0.26. The last overstated its chances there, before and after.

## Rule 5.5 of the independent check

We wanted to allow a loss of 5%, and to enforce that in the run with heirs too. tests/virtual/test_contested_link.py has that link's load in virtual time.
These are the modest orders fulfilled in six to nine runs of 60 s, or three where it is alone.

| Rule | Alone | Beside the flood | The usual run | With heirs |
|---|---|---|---|---|
| Before | 0.978 | 0.893 | 0.852 | 0.750 |
| [Long orders are shared by weight](shares-of-long-orders.md) | | 0.893 | 0.865 | 0.730 |
| **A flow over its share leaves gaps between its standing orders' turns** | | | | 0.845 |
| Long orders leave twice what short ones have used | | | 0.883, from 0.872 | 0.835 |
| A flood rests once it keeps out 1.5%, and not 4.5% | | 0.911, for 11% of the link's goodput | | |
| Once it keeps out 0.3% | | 0.924, for 28% | | |

So 5% is out of reach for this order. It needs about 120 of its 200 ms, and a set in front takes over 80 ms about one time in seven. Nothing is evicted, so only a link that mostly idles could spare it that.
With heirs, the application also asks for 11% of a link on which an equal part is 10%, and a third of its refusals come while it is over its share.

Real processes gained less. On three cores of a busy machine, one seed with heirs lost 43 of 117 orders before, and 46 of 148 after. Refusals for `queue` fell from 28% to 18%, and those for `share` rose from 3% to 7%.

The rule stays at 15%, and is not enforced with heirs. A limit of 10% would break at 63 of 330 orders, and real runs lose 33 to 43, which is too near for a check that must never fail by luck. The virtual test holds the gain instead.

## A flood of short standing orders

We counted a refused standing order as demand, as for a booking. The flood was then over its share, and the modest application lost no more named starts, where it had lost two fifths.
But the flood got no order at all from then on, on a link that was nearly idle, since even one of its orders leaves too short a gap. That denies it its own share, so we took it back.

## A flood of tight named starts

The flood names ten starts a second, each for one pair within 50 ms. These are means of six seeds.

| The limit on named starts | Modest sets fulfilled | The flood's |
|---|---|---|
| As it is | 0.828 | 0.400 |
| A flow that is always at the limit gets 8 times less, and not 4 | 0.858 | 0.321 |
| It gets 16 times less, and is taken for a flood twice as soon | 0.897 | 0.215 |
| All may deny 25% of the time, and not 45% | 0.873 | 0.268 |

Each only trades one side's orders for the other's, and the flood already has just 2% of the link's pairs. None was kept.
