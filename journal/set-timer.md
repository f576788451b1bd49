# A set timer in the devices

## The problem

Since [a late `Keep` cost delivered halves](bugs/late-keep-resets-delivered-half.md), a node hands over pairs near the end of their life only
after its device has answered. That round trip nearly doubled the hand-over of `fleeting`, whose pairs last 3 to 16 ms, and its fulfilled orders
fell from about 70% to under 20%. The virtual cluster hid this, because its devices answered at once. They now take two hops.

## Options

A device may run any rule that it was given beforehand, on its own successes. So it can extend the timers itself when it sees a whole set.
The figures are fulfilled orders in virtual time, with hand-overs of 0.57 ms, over six seeds of 6 s on half of the links.

| Rule | `fleeting` | `uneven` |
|---|---|---|
| None: wait for `Kept` | 77.5% | 61.1% |
| Extend when a set's worth of halves is younger than the cut-off | 83.2% | 61.7% |
| The same, counting only halves that are 0.9 ms younger than that | 83.9% | |
| That, if devices knew which halves are already bound | 83.8% | |
| Count only halves that the station could still bind | 84.5% | 62.0% |
| **That, and reset a lone half as soon as it is too old for a set** | 86.0% | 62.5% |

The shipped rule shortens a timer by at most 2 ms. A calm link's margin can be half of the life, and the next order may need those halves.
An earlier trial added short holds to every cut-off. That kept stale halves in their qubits, and cost `uneven` about 3% of its goodput.

The station knows a lower bound on each timer, and puts it in the herald. So a node needs to know nothing about its driver: with one that
ignores set timers, the herald shows a shortfall, and the node waits as before.

## What we got wrong

- **We counted every half that was still there.** With a margin of half the life, the timer then fired on sets that the station could not bind, and
  their halves blocked the memory. A test of first bursts failed 19 orders where the chances allowed 1.7. With the station's own window it fails 3.4, and 4.1 before the change.
- **We gave standing orders a set timer.** Their sets wait for a turn. Beside long holds, one served 140.8 of 150 periods on average where it had served 144.5.
  That was with the first rule; we took the timer away from them and did not try the later one.
- **We used it on every link.** A memory that refills in 2 ms was then full of stale halves for up to 20 ms, and orders with deadlines of 17 ms failed
  twice as often as stated. Such a link's sets are young, so it now has no set timer.
- **An order with no use for a set timer kept the last one,** to save a change of rule. Each end then had a state that could differ from the
  other's, and ends whose rules differ make no pairs. The rule now follows from the order in front alone.

## On real processes

On a quiet machine of 32 cores, f21ea706 fulfilled 58, 51 and 58% of `fleeting`'s orders, and kept 97.0 to 98.0%. The target is 85%.
The median hand-over was 0.60 to 0.67 ms, as in virtual time, but one in a hundred took 2.4 ms or more. Two thirds of the refusals were for `delay`.

One cause was a loop. After such a refusal the lead measures its delays again, and its probes left in the same turn, stamped before the refusal's
own work. So an application that took its pairs in 0.3 ms seemed to need 2 to 5 ms, and the next order was refused too. The probes now leave 6 ms later,
and a node reads its clock again after it has judged an order from its line. In six runs beside a control, each of one link on a very busy machine,
the two changes together raised the fulfilled orders from 0.3, 1, 14, 6, 24 and 16% to 7, 21, 20, 17, 32 and 50%. They have not been measured on a quiet machine.

We suspect that heralds also wait behind the judging of other orders. A lead could judge just after a herald instead. That was not built.

## Fewer messages

| Change | Gain |
|---|---|
| No `Keep` while the timers have 10 ms to spare | Two `Keep` and two `Kept` for each herald, and four wake-ups. |
| A herald with time to spare is acknowledged with the release | The station need not wake just after each herald. Losing both copies is repaired after the hold, and not after 2 ms. |
| The channel acknowledges the lead's arm, in place of the message `Waiting` | The lead runs no Python for it, in 37% of `tidewater`'s orders and 87% of `tidewater-serial`'s. |
| On a link of at most 12 pairs a second, a rule goes with the arm or the release | Three datagrams and wake-ups for each order of `tidewater-serial`. It costs a key stream about 0.05 pairs. |
| A device on the same machine gets one copy of a command | About three datagrams an order. |

Without `Keep`, a delivered half counts as never kept, and `Discard` would reset it. So a node keeps all its holds before it sends one.
