# One calendar, windows and limits

**The problem.** Bookings, standing orders, long stored orders and long holds each had their own sums for the reserve, all starting now. Nothing could be promised for tomorrow, and no limit could be put on an application.
All figures below are from the virtual cluster, on a link of 200 pairs a second and 20 qubits, unless they say otherwise.

## The calendar

`policy/calendar.py` turns every promise into a claim with a start and an end, and walks through the stretches between them. Claims are worked out from the schedule when they are needed, so no second table can go out of date, and an order of under a second never asks for them.
It replaced `reserve.py`, `hoards.py`, `shares.allowed` and half of `holding.py`.

**It saved no lines.** The guess was that 500 would go. About 190 did, and the calendar with the limits took 250. Time and qubits could not share one rule: time is lent as an integral, and qubits are whole and come back within a minute. Each of those rules has tests that the other fails. Windows added about 300 more to `policy/`.

**A standing order of 75% shut out every other long order.**

| A lasting standing order may take | Result |
|---|---|
| 75%, as before | No key order of 2.3% gets in beside the largest. |
| 56%, like other orders | Six get in. But the sensing loop of 8 pairs every 100 ms takes 59 to 64%, and was refused if it lasted 100 s. |
| 66% (chosen) | The loop gets in, and so do three key orders. The next flows have 9%, and not 19%, which stays a known issue. |

**Can one application book 74% for a week, while another books 15% for two hours?** Not within the contract. Both are long bookings, and together they leave a third application 11% where it is promised a quarter.
The only way out is to let the week's order fall behind for two hours and catch up later, which its spare 1% allows. That was thought through and not built. It would not help a second application that wants 10% for the week: that one must be refused, or take the third's quarter. So 56% stays.
The script that reported a counter-offer of days therefore cannot set itself up. With 55% in place of 74% it and its control pass on real processes.

## Where a window is kept

| Option | Verdict |
|---|---|
| An order's record with special terms | Not built. An open order has a holder, a verdict and a deadline on the link's clock, holds up drains, and is visited every 2 s. Each of those would need an exception, and 1,000 windows would slow the link. |
| A table that only grows (chosen) | A window is reserved once and ended at most once, so two copies merge with no history. One fact changes it, and each session starts by exchanging it. Old disks, moves and hubs needed no code of their own. |

- An ended window stays until its time is over, since an old disk would otherwise bring it back. Nothing is dropped until places are short, and then only if the link's clock agrees with the wall clock.
- A request goes to the lead only once. If it were repeated in each epoch, as an order is, the first copy could be refused and the second admitted.
- The first plan had `window` among an order's terms, and new causes for limits. Either makes a client of 0.5.0 hang up, even one that only receives. So the window is a field of the request, and the limit a field of the refusal.

## Serving a window

A window's orders are not known in advance, and no admitted order can be evicted. So other orders *spare* the window's part of their time when they are admitted, and the window's orders spend that.
The table counts a window's sensing orders, in 40% of the link, beside a key order of 25% for a week and one flood.

| Step | Flood | Before | After |
|---|---|---|---|
| Spare the part, but excuse short orders that the window's could wait for | sets, patient sets, keys, holds | | 381 or 382 of 382 |
| Let spared time be spent late in an order's life too | 12 pairs at confidence 0.1 | 93.5% | 93.4% |
| Do not charge for halves that pass to the window's order | the same | 93.4% | 98.3% |
| Do not excuse an order that may well run until its deadline | the same | 98.3% | 382 of 382 |
| Keep the qubits from slow holds even while the window is unused | holds of 500 ms | first order: 0 of 20 | 20 of 20 |

Beside a flood and a standing order, named starts or single pairs, 164 to 166 of 166 were fulfilled.
Those cases shaped the rule, so it was then tried on 60 random links, with random windows, orders and floods. Of 10,429 orders that fitted by the audit's rule, 7 were lost. The worst two runs lost 2 of 103 and 2 of 155, on links of 50 pairs a second.

A window does not protect its orders from a machine that is short of CPU. On a link that is dim for a while it keeps its part, and not its rate.

**An unused window** of 40% or 65% cost sensing orders at most 0.1% at loads of 0.5, 1 and 2, over three runs of 60 s each. A flood of brief key orders lost 1.6% and 4.4% while only one of its orders was excused at a time, as the link paused between them. With two it loses nothing.

**1,000 windows** cost an order fewer than 30 more calls in the policy, since it looks only at those that start before its deadline. At first each new window rebuilt them all, and the last of 1,000 stalled the lead for about 60 ms on real processes. Now only the changed one is rebuilt, the search for a free time widens in steps, and each end asks for at most 100 a second.
On a link with no windows, they cost a stored order about 35 bytecodes of 30,000.

**Found on the way.** The forecast charged an order for single pairs with the whole of a long hold, even past the order's own end. Beside 3 qubits that were held for a minute, 600 pairs were forecast 12 s where they take 4.

A booking that was restored counted windows against its part. After a jump of the clock and a restart it then missed its deadline, where admitted orders must go first. It now counts only other orders.

A limit could be escaped by stating a deadline of over 5 s, since an order that ends early frees its claim. On real processes an application with a tenth got 64% of a link beside a flood of like orders, and 90% beside a key order. What an order has run ahead beside other flows now goes on its flow's meter, and both figures fell to 12% or less. Keeping the claim until the deadline would not do, as tiny orders with deadlines of a week could then run free for 17 hours.

## One rule of sharing

The aim was to delete blame, rests and room. The rule: a flow over its share gets in if the backlog, with its qubits' time, fits the slack of the tightest modest flow. If not, it gets in only on an empty queue, and its virtual finish time then keeps it to a small part of the time.
It is in the commit "Try one rule of sharing, as a plug-in for the tests". These are failures among the 55 tests of test_workloads.py and test_room_for_others.py.

| Rules | Failures |
|---|---|
| As shipped, but without blame and rests | 6 |
| The rule | 10, mostly links that stood idle for a rare flow |
| The rule, for modest flows that ordered within 2 s, and not for rationed orders | 4 |
| The same with the rest as a retry time, at half and at nine tenths of the slack | 5 and 5 |

It was not taken. In one run it is both too strict with a flood of large sets (35 served, where 80 must be) and too lax with a flood of keys (89.5% of modest orders, where 90% must be). It guesses the harm that blame measures, and no one constant suits both.
