# One application's easy orders excused a flood's harm to another

**Found by.** Tracing check 5.5 of the independent check, on real processes with no fault.

**How it showed.** On a calm machine the modest application got 62% of its orders beside the flood, and 83% without it.
The flood was in the way of 15% of them, and was hardly slowed.

**Cause.** A flood may keep out about a twentieth of the modest flows' orders before it must rest. That was counted for all of them together.
The check's `sensor` is within its share too, and sends several times as many orders, most of them easy. Each one wore the flood's blame down.

**Fix.** Blame is also counted for each modest flow, and a flood rests by the worst count. So a flow is protected as if it were the only one.

**Test.** tests/virtual/test_room_for_others.py and tests/policy/test_blame.py. Beside a flood and 15 easy orders a second, the modest application got
53 to 72% over four seeds. It now gets 82 to 88%, and 82 to 85% with no easy orders, as before.

**Cost.** That flood gets half as many orders, and the link is idle meanwhile. With 2 to 12 modest sensing flows on the check's link, it fulfils up to 15% fewer orders
in all. Where pairs last 80 ms, it is up to 4%. Virtual `overload` and `crowded` are unchanged.

## Why check 5.5 still failed

We logged each answer to the modest application, with the queue, the held qubits, the delays, and the order's chance on an idle link. Each row is one run of 80 s,
with seed 72003, on four cores of a shared machine. The check asks for eight. A row's figures are good to about 4 points.

| Load | Flood | Fix | Hand-over, ms | Orders | Fulfilled | An idle link would refuse | The flood in the way | Only others in the way |
|---|---|---|---|---|---|---|---|---|
| The whole check | yes | no | 6.9 | 167 | 20% | 63% of the first 147 | 7% | 7% |
| | yes | yes | 9.9 | 122 | 4% | 93% | 1% | 1% |
| | **no** | yes | 7.1 | 166 | **23%** | 67% | | 8% |
| Only the orders of a:b | yes | no | 4.8 | 146 | 52% | 17% | 14% | 16% |
| | no | no | 4.1 | 162 | 76% | 2% | | 19% |
| The same, with a watch of 100 ms | yes | no | 3.4 | 149 | 62% | 2% | 15% | 18% |
| | yes | yes | 3.2 | 155 | 70% | 1% | 9% | 18% |
| | **no** | no | 3.2 | 139 | **83%** | 0 | | 16% |
| The same, with only the two contestants | yes | yes | 4.0 | 145 | 83% | 1% | 12% | 5% |

1. **The machine.** The order's chance on an idle link is 0.98 at hand-overs of 3 ms, 0.955 at 5 ms and 0.935 at 7 ms. It asks for 0.95, so the refusal is right.
   The recorder adds to those delays. Each of its 19 applications wakes every 2 ms to watch for stalls, which took 7% of a core each.
2. **Applications within their shares, and its own orders.** They cost it a sixth, with a flood or without. The order has a few milliseconds to spare,
   so one qubit that is held for 100 ms can refuse it. The promise does not cover that.
3. **The flood.** It is still in the way of about a tenth. Two such orders never fit together, so only an idler link could lower that.

So the check's bar of 85% was not reached here with no flood at all, and a failure does not show unfairness. The check is unchanged.

At 246d3a38, two runs with twelve free cores each refused the modest application 26 of 65 and 13 of 38 calm orders, mostly for `queue`. The first broke the check, and neither broke any other.
We ran no control without the flood.

**A check that would.** Turn the flood on and off in spells of 20 s, within one run. Require that the modest application gets 85% as much with it as without.
Keep the bar of 85% of all orders for the drills of 5.13, which have no crowd. That is no easier on the flood: the rows with a watch of 100 ms give 75% before the fix,
and 84% after it. It needs longer runs to reach p < 1e-6, and we have not built it. [A later control](small-standing-orders-keep-sets-out.md) found the main cause, and the check now tells the flood's harm from others'.
