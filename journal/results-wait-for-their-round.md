# A sensor's results wait for their round, and shared sensors take turns

## The problem

A sensor must [get its set before the verdict](choosing-a-round.md). Independent tests showed that one which never asked for the verdict [kept void results](bugs/old-hub-voids-upgraded-sensors-sets.md),
and that two which waited for it could [block each other](bugs/two-hubs-groups-block-each-other.md).

## The options for void results

| Option | Result |
|---|---|
| Return the set after the verdict, as 0.4.0 did | Not built again. It returned decayed pairs, and fulfilled legs that no sensor got. |
| Let a leg count whatever the other sensors do | Not built. A `Group` would no longer mean that every end has its set. |
| Require `provisional=True` | Not built. It would stop every earlier sensor. |
| Measure at once, and return the bits after the verdict | Chosen. Qubits decay while they wait, but bits do not. |

A void set's bits are `None`, which a program of 0.4.0 already knows as a qubit that is gone.

## The options for blocking

Now every sensor waits between its calls by default, so the blocking had to go too.

| Option | Result |
|---|---|
| A waiting sensor gives up the other group's set | Not built. One group of the two would still fail. |
| A sensor holds chosen sets back briefly, and sorts them | Not built. Without a common clock, that only moves the race. |
| The hub always hands over to one sensor at a time, by name | Not built. Every group would pay a trip for each link. |
| Only a sensor that has another group's leg waits for that turn | Chosen. |

Sensors can still block each other for 200 ms if one takes its set early, and a second group is admitted, gathered and chosen before the first choice reaches another.

## The cost

A sensor's `measure` takes longer by the verdict's trip and sync. The hub sends up to one more `choose` for each link but the first.

Turns take time from the round, and the nodes count that as the sensor's lag. Two virtual hubs ordered 5 × 8 pairs within 200 ms from the same sensors at the same instant.
Of 1,200 groups, 586 succeeded before (474 stated), and 353 do now (285 stated). Those sensors never waited for an outcome, so they gain nothing in return.
One hub's flood of 2 × 8 got 21.8 groups a run before and 21.7 after, in 24 seeds.

## Shorter turns

It was a wrong guess that this cost only lowered the stated chance. With far sensors, the turns [outlasted the hand-over](bugs/turns-outlast-the-hand-over.md).
The same kind of virtual load compared these options, in 12 seeds. Differences of about 25 groups are noise.

| Option | Groups of 1,200 (stated) | Result |
|---|---|---|
| No turns | 599 (473) | Sensors that wait in `measure` would block each other again. Bounding that wait cannot help, as both rounds have failed by then. |
| Single turns to the end | 312 (258) | The trips add up. |
| The first sensor's turn, and then all | 532 (418) | It protects only groups that have the same first sensor. |
| Single turns for a tenth of the time, and the next for all | 451 (353) | Chosen. |
| `provisional` sensors, which now wait for no turn | 577 (472) | Chosen too. In 36 more seeds they got 1,703 groups, against 1,721 with no turns. |

A hub gives the remaining turns only when a turn has ended, so groups with the same first sensor still go one after the other.
Groups that share only later sensors can block each other if the earlier ones take over a tenth of the time. So could `provisional` sensors that await an outcome between their calls, [until those took turns again](bugs/provisional-sensors-block-each-other.md).
