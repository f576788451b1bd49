# Doubt raised some chances

The tests are in tests/virtual/test_doubtful_chances.py, test_short_measured_orders.py and tests/policy/test_shapes.py.

| How it showed | Cause | Fix |
|---|---|---|
| A first burst of orders for pairs that last 4 ms failed at a stated 0.999, in 7 of 600 lives of the search's seed 15038579. | The application's lines took 0.02 to 2 ms, and a node stops pinging at the first quick answer. | A flow's first four orders are told a risk of exp(−life / 3 ms) more, but never less than their confidence. No life fails now. |
| On slow and busy disks, a short measured order was told 0.38 and had 0.21, or 0.47 and 0.23. | The doubt about its syncs was a spread to both sides, but syncs are never far quicker than usual. And their mean wait was that of any record, whereas its own steps begin just after a sync. | The risk is at least what it would be with a quarter of the spread. The usual wait is the one that 3 in 8 exceed, which replaces a fitted term. Those orders are told 0.09. |
| With messages of 11.6 ms, a measured order that needed 100 ms was forecast to need 61. | No herald times its hops to the devices and the station. Its round trips were also rounded down by up to 12%. | Those hops count as the peer's, and the rounding is added. |
| Twenty lone pairs within 9 ms were `hopeless`, but 149 of 150 such orders were fulfilled (calibration seed 880090). | The bound used a busy link's plan, which kept no warm memory there, and a cautious forecast. | It also tries an idle link's plan, on a memory that has just filled. |
| A measured order was refused as `cold`. | An idle link blamed its memory for any order that had come too late. | The cause is the slowest step. |

## A chance that was true

In 14 of 200 lives of seed 11022507, twelve measured orders failed where 3.3 were stated. We took that for a fault of tunable links. But over 600 lives
they were told 1,865 failures and had 1,573. The first order takes all of their time once in seven tries, and the audit took failures to be independent.
Letting it excuse a drought of any rarity up to the stated risk still left 4 alarms in 300. The link's yield showed luck of 0.07 to 1 in those lives, as so common a delay leaves no trace in it.

If each of some waiting orders was told a risk of over 10%, they can all fail together one time in ten, and no single such event is evidence at 1e-6. So those orders
now need no drought to count as one event. The allowance is still one event a link, and orders with lower risks are judged as before. The test is in tests/virtual/test_open_seeds.py.

## What failed

| Tried | Result |
|---|---|
| Taking one in ten delays to be twice the usual, until there are four samples | The stated risks of seed 15038579 halved. |
| No credit at all for quick syncs, and half a deviation added to their time | Orders with 30% of their time to spare were told 0.23. |
| Giving a busy link's plan a shorter life, so that its memory stays warm | The plans of calibration seed 20015 then had two cut-offs, and all but one order was refused as `cold`. |

## A large set among brief halves

In calibration seed 990095, a set of 57 pairs on 64 qubits was told 0.95, and 8 of 12 failed. The memory had filled under another order's cut-off of 301 ms. The forecast took it for empty,
but it was worse than that: those halves kept their qubits from attempting, and were reset before the set was complete. The chance now allows for them.
That alone refused every such set as `cold`, so the station now drops the halves if the set would otherwise be refused. All 34 that got in were fulfilled. The test is in test_random_links.py.
