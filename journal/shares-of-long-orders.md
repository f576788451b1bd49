# Shares of long orders

The contract shares by weight what no order was promised, whatever the deadlines. The link did that only among short orders. All figures are from the virtual cluster, on a link of 200 pairs a second.

## Three causes

1. **A booking showed no demand.** It got its pace and the queue's gaps, and a flood left no gaps.
2. **Time ahead went to whoever asked first.** A flood asks most often, so it took the calendar's time as that came free.
3. **A running order kept the weight of its admission.**

## The rules

- A booking *wishes* for all that it could use in the next 3 s. Those wishes count in a max-min level, and a flow above that level has its orders spaced out. The link never idles for this, as the booking takes the gaps.
- A flow over its share may have only a part of that share promised in advance: 56% of it, rising to all of it as the share nears the whole link. A refused booking counts as demand, so a flood of bookings is over its share too.
- A long order leaves the time that light flows have lately used for short orders, if that is more than the reserve.
- The requester's end tells the lead its present weight, in the notice that says who reads an order.

| Case | Fair | Before | After |
|---|---|---|---|
| A key order beside stored orders of 200 ms, 900 ms and 5.2 s | 50% | 7 to 13% | 53 to 68% |
| Beside measured orders of 3 s, and of 10 s | 50% | | 47%, 49% |
| Weights of 9 and 1, with deadlines of 3 s and of 10 s | 90% | about 50% | 86%, 92% |
| Weight 3 and 200 ms, against weight 1 and 4 s | 75% | about 50% | 73% |
| The same with the deadlines swapped | 75% | | 77% |
| A steady third beside a flood: its orders fulfilled | all | half to two thirds | all |

A stored order is charged for its whole hold, which is why the key order gets more than half of the pairs.

## What we tried, or chose not to

| Design | Result |
|---|---|
| Raise the booking's pace to its share | Not built. A pace is a promise, which lowers every modest order's chance and which no newcomer can take back. |
| Cap a flow's queue only while another flow is under the level | Two floods can both be over the level, since it counts orders when they are admitted. The patient one then filled the queue every 4 s, and the heavier one got 44%. |
| Cap every flow that is over its share | A patient flood needs a long queue to get its share beside a hurried one. It got 30% for 50%. |
| Cap only a flow that has had more than the level | A lone flood swung about the level, and the steady third lost 12%. |
| **Cap it unless it has had less than the mean flood** | The table above. |

At first a flow could run ahead by only 3 s. That refused a batch of large orders with deadlines of an hour, and then the flow's small orders for a minute.
So it may run ahead by a third of an order's deadline, and it waits only while it asks for more than an equal part.

## The cost

Stored orders lose what key orders gain. Beside a key order, 28 sensing orders a second got 345 in 30 s, and now get 229. The key order got 679 pairs, and now gets 2,224.
`tidewater` is unchanged at its own load. At ten times that, its busy links with key orders fulfil 5.7% fewer stored orders. They carry 63% of all orders. `crowded` is unchanged, as its key orders are small.

## What is left

The gaps are divided by weight without regard to queued orders. So a flow that floods and also has a booking gets three quarters of a link beside another flow's booking.
