# A group's round is chosen before anybody gets its set

## The problem

In 0.4.0 both libraries took and acknowledged a leg's set as it came, and returned it up to a round later. Whatever happened in between was lost. An independent test of groups so got
[decayed pairs](bugs/receive-group-returns-decayed-pairs.md), [reset qubits](bugs/group-has-qubits-that-a-restart-reset.md), [a group without its receiver](bugs/group-succeeds-although-receiver-never-got-its-set.md)
and [a cancel that did nothing](bugs/cancelled-leg-goes-on-and-is-fulfilled.md). The audit and the search missed all four, as they recorded the library's own taking as the delivery.

## The options

`fulfilled` means that both applications have the pairs. So a receiver must get its set before the verdict, and no design can give it only sets that count.

| Option | Result |
|---|---|
| Read the clock again on return, and mark a late set lost | Not built. The leg would already be `fulfilled`, and resets would stay unseen. |
| Pass resets, cancels and closes on to the holder | Not built. News can be late, and silence would count as proof. |
| End every round by its first set's T, within 200 ms | Not built. It would refuse all groups on slow links with long memories, which worked. |
| Renew each waiting set's T every 50 ms | Not built. It needs timers and traffic, and any short outage would lose the set. |
| The holder chooses, both nodes vouch for a new T, the receivers take, and then the holder | Chosen. Silence loses the set, and nothing new is stored. |

## What went wrong on the way

- The first rule let no set outlast its epoch. It was simple, but a change of secrets starts an epoch and resets nothing. Two of 1,000 seeds showed overstated chances. Each end now goes by its own hold, and asks its device once the first T is too soon.
- When one receiver was late, the other legs failed as `handover_missed`, which blamed sound links in 19 of 500 seeds. They are `unmatched`.
- A node looked at an order again only on an acknowledgement. If a receiver's word overtook the hub's herald, the hub never heard `complete` (`groups` 20577).
- A set was chosen after its station's machine had rebooted, and its age came from a clock that had jumped (`groups` 22324). Such a set is now lost.

A group goes on to its next round if a chosen one fails, so a receiver can get two sets of one group. Stopping there would be easier to explain, but rounds would no longer have independent chances.
On four saturated cores with hosts being lost, 68 of 303 groups had such a round, and 46 of those then succeeded.

A leg's wait is left out of the applications' measured lag. The holder is timed by the set that made the round whole, and a receiver from the choice.

## The cost

The choice adds a trip over the link and two local ones, and the lead stops serving a leg so much sooner. That matters where sets are whole only at the very end of a round.
Each cell has the groups that succeeded, and the stated chance in brackets. The virtual figures are of 1,400 to 2,400 groups each.

| Links × pairs, deadline | Virtual, before | Virtual, after | Real, before | Real, after |
|---|---|---|---|---|
| 3 × 8, 200 ms | 77.0% (73.9) | 76.8% (72.9) | 75, 75, 78% (69) | 67, 71, 61% (63) |
| 3 × 8, 600 ms | 99.1% (98.5) | 98.4% (98.2) | 99, 97, 99% (96) | 98, 94, 93% (95) |
| 5 × 8, 200 ms | 50.7% (45.0) | 49.4% (43.7) | 45, 48, 40% (36) | 31, 41, 29% (29) |
| 5 × 4, 200 ms, busy | 99.0% (97.4) | 99.2% (97.2) | 98, 96, 96% (94) | 98, 97, 97% (94) |
| 5 × 1, 200 ms, busy | 99.9% (99.4) | 99.8% (99.3) | 100, 99, 99% (98) | 100, 99, 100% (97) |

The real figures are three alternating runs of `python -m benchmarks.groups --groups 150` at 37ab9283 and 4bebcc45, on a quiet machine. They cost far more than the virtual ones, where computing takes no time.
The second and third rows now miss their targets of 97% and 35%. In 36 rounds of 2,250 groups, a sensor got a set that did not count.

The last column counts the groups that were returned. The simulator's truth could not judge them, because that version of the benchmark had its sensors release their halves before the hub had its own.
