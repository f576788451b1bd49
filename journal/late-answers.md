# Late answers, in the order of arrival

## The problem

`overload` reached 0.936 of capacity in virtual time, where admitting everything reaches 0.973. Nearly all of the gap was time in which the
link had no order, although it had just refused several. A sensing order needs about 90 ms of its 200 ms for a chance of 0.95, so it is of use for 110 ms.
The link gave up on it after 80 ms.

## The ceiling

A model of one link, with a margin of 2 ms and qubits held 1.2 ms longer than ordered. Its own capacity is 0.6% below the one that the reports use.

| Controller | Of capacity | Kept |
|---|---|---|
| An order is always waiting | 0.987 | |
| Admits everything | 0.977 | 67% |
| Admits the oldest order that has a chance of 0.95, once the queue is empty | 0.967 | 98.4% |
| The same, knowing every half in the memory | 0.968 | 98.4% |
| And answering as late as 175 ms | 0.969 | 98.3% |

We had expected a message from the station that a set is ready to close half of the gap to admitting everything. It is worth 0.002, so we did not build it.

## What each change gains

`python -m benchmarks.policy.goodput`, with 12 links for 40 s and hand-overs of 0.7 ms. Each row adds to the one above. Differences under 0.002 are noise.

| Change | `overload` | Kept | `uneven` | Kept |
|---|---|---|---|---|
| Before | 0.936 | 98.9% | 0.903 | 99.1% |
| An order waits for as long as it could still get in, and like orders get in as they came | 0.951 | 98.7% | 0.920 | 98.9% |
| A flow is not blamed for a refusal in which modest orders had a part | 0.959 | 98.6% | 0.925 | 98.9% |
| A flow with orders to spare gets no risky place while its order can wait | 0.960 | 99.0% | 0.922 | 99.3% |
| The chance counts the pairs that gather during the sync and the last hold | 0.960 | 98.7% | 0.923 | 98.9% |

`rough` went from 0.934 to 0.957, and `crowded` from 95.2% of its modest orders to 96.3%. Without the order of arrival, the fourth row gives 0.952: a newer order takes the place
that an older one was waiting for. With hand-overs of 0.4 ms it gives 0.965 and 0.949. So what is left is mostly the time for which qubits are held beyond their hold.

**The price** is slower answers on an overloaded link: their median went from 10 to 63 ms, and the slowest from 80 to 110 ms. An admitted order would have spent that time in the queue.

## Later changes

The table above corrects for luck with an exponent of 1.3, which flattered those photons by about 0.003. The exponent is now 1.1. These runs are on other photons.

| Change | Effect |
|---|---|
| A flow that asks for over half of the link cannot plead luck | `overload` from 0.958 to 0.960. Its two flows had passed in and out of being modest, and blamed each other. |
| Narrow blame removed again | With the row above it gains nothing, and it had cost a modest flow that orders in bursts a third of its second orders. |
| The higher the load, the fewer orders wait | At three times capacity, a test's kept share from 96.7% to over 97%. Answers there take 31 ms, not 48. |
| A link that is over 110% busy values a missed hand-over at 10 orders, not 30 | `uneven` from 0.921 to 0.925. One set in 800 is then missed. |
| A flood is blamed for keeping out an order that only a warm memory admits | With hand-overs of 4.6 ms, a modest flow from 64% to 73% of its orders. It gets 85% alone. |
| Orders that shut all others out get 5% of the time, not 8% | A modest flow beside them lost a tenth of its orders, which was just the audit's limit. |

## On real processes

Three new seeds on an idle machine of 32 cores, with hand-overs of 0.7 ms at the median and 1.9 to 3.0 ms at the 99th percentile. Every audit was clean.
The two columns ran in turn, and differ only in what an overloaded link takes a missed hand-over to cost.

| Of capacity, and kept | 30 orders | 10 orders, as shipped | Target |
|---|---|---|---|
| `overload`, 18 s | 0.947 to 0.953; 98.5 to 98.8% | 0.947 to 0.957; 98.6 to 98.7% | 0.96; 98.5% |
| `uneven`, 10 s | 0.867 to 0.883; 98.5 to 98.7% | 0.886 to 0.898; 98.4 to 98.7% | 0.93; 98.5% |

Both targets are missed. The report counts the last 0.1 s, in which the queues empty, and that takes about 0.006 from a run of 18 s and 0.01 from one of 10 s.
Little of the rest is the policy's. In virtual time, admitting everything gives only 0.01 more than it does, and hand-overs of 0.4 ms give 0.005 more on `overload` and 0.027 on `uneven`.

## What failed

| Tried | Result |
|---|---|
| No precedence for modest flows among the waiting orders | 0.001 more. |
| Two waiting orders for the flows over their share, not three | 0.002 less. |
| Every flow above its share waits for a safe place, even if luck explains the excess | A flow that asked for just its share, in a crowd of every shape, fell from 87% of its orders to 78%. It has no next order to take the place. It now gets 89%. |
| Waiting behind an order that cannot end in time | A modest flow behind one patient order lost a third of its orders, which a narrow margin would have admitted at once. |
