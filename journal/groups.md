# Groups, and named starts

## The problem

A sensing array needs sets on all its hub's links at once. On links of 20 qubits and 200 pairs a second, whose pairs last 60 ms, one order on each link gave 3 × 8 pairs at
one instant in 18% of tries, and 5 × 8 in 2%. Standing orders on different links were up to 62 ms apart.

## Rounds of fresh sets

A Monte Carlo model, made before this work, compared these ways. Each cell is the success within 200 ms on idle and on busy links.

| Way | 3 × 8 | 5 × 8 | 5 × 4 |
|---|---|---|---|
| Independent orders | 15, 23% | 3, 7% | 93, 52% |
| A perfect common start | 16, 41% | 4, 21% | 94, 96% |
| Stations wait for a common signal | 59, 52% | 15, 16% | 97, 97% |
| Rounds from an emptied memory, not booked | 76, 45% | 48, 18% | 100, 71% |

An emptied memory has 8 pairs one life later in 70% of tries, and a warm one in about 40%. So rounds win on idle links, and a common start wins on busy ones. The product books rounds at named starts, which has both gains.

The plan was to admit a named start like a standing order's turn, before all other orders. That was not built. An admitted sensing order can afford about 0.5% more risk, and a fresh turn destroys its set, so most legs on a busy link would have been refused.
A timed set is instead queued by its deadline. Orders that are already there drain within 200 ms, and later ones may not harm it.

## Telling the receivers

The plan let every leg keep its own outcome, and left the hub to tell its receivers somehow. A new message for that could be lost, and a stored one would need rules for recovery. The verdict already is such a message, so the hub keeps it back, and
only the winning round is `fulfilled`. The other complete legs fail as `unmatched`, which the audit counts as served, so its test of chances is not biased. For the same reason a round that has begun is left to run out.
The price is that a receiver hears only after a sync.

Sound groups of 3 × 8 thus fail 38% of their legs, which kept the alert `OrdersFailing` firing and lowered the dashboard's "Promises kept". Nodes now count those legs, and both leave them out.

## One chance

Rounds have independent luck, but one slow order in front can hold up several of them. The library therefore also asks for the chance of a leg one second ahead, when the queue has drained. What a booked round lacks of
that is taken to strike all rounds together.

A round must be no longer than a life, or whole rounds would not overlap. The client knows only the calibration, so a noisy link starts its leg later, and a tunable one picks a setting that lasts.

The seed search found one false `good_until_ns`. Where a hold ends before the pairs go stale, that time counted from the hub's own delivery, though a receiver's hold can begin sooner. It now counts from the set's last pair.

## Shares

These figures are from the virtual cluster. Each link has 5 sensing orders a second, of which 92% are admitted without groups.

| Rule | What went wrong |
|---|---|
| Charge every leg in advance, and refund cancelled ones | The legs' long holds made the flow a hoarder. Five groups of 5 × 4 a second succeeded in 45% of tries. |
| Charge the first round in advance, and the others as they end | A program that retried stayed over its share for ever, and got 8 groups in a minute. A patient one cut the sensing orders to 64%. |
| Charge every leg as it ends, and limit the link time of groups that keep others out | Groups of one pair take hardly any time, but always had rounds booked. They cut the sensing orders to 15%. |
| Limit the time with rounds booked too | This was kept. Floods leave the sensing orders 78 to 88%, and 5 × 4 succeeds in 94% of tries at that rate. |
| Give each application that limit | Two floods cut the sensing orders from 94% to between 50 and 76%. |
| Share the limit, and give a third of it to a flow whose groups nearly all meet it | This was added. One flood leaves 88 to 93%, and two leave 86 to 93%. A flood gets about half as many groups, and 4 groups a second of 2 × 4 are not cut. |

Six more seeds then gave these parts of the sensing orders that are served without groups, with the floods' groups in 30 s in brackets.

| The part of the limit that a flood gets | One flood of 2 × 8 in 600 ms | Two of 2 × 4 in 200 ms | Two of 2 × 8 in 1 s |
|---|---|---|---|
| a third | 92.6% (26) | 92.9% (91) | 84.7% (32) |
| a quarter, which was chosen | 93.8% (23) | 93.3% (75) | 88.4% (27) |
| a twelfth, with a flood recognised twice as fast | 96.4% (10) | 94.6% (38) | 93.7% (16) |

So this only trades one for the other. A group of 2 × 8 keeps out about 0.7 orders however rare it is, because an order must assume that every booked round will run.
An application with five ordinary orders a second costs the same victim under 2%. Doing better needs rounds that can give way, and then a leg's stated chance would not hold.

A lower limit for everybody was not tried, as the targets on busy links already use over half of it. Cutting only the time with rounds booked left floods of 8 pairs as harmful as before.

## Real processes

The first version booked all rounds at once. On two busy cores the hub took 27 ms over 15 legs, and the first round's legs succeeded in 57% of tries, against 69% for later rounds. Sending the first round alone, with the spare time
of the timetable, raised that to 68%.

Rounds that are left over are cancelled 10 ms late, so that the node first does the application's work on the sets. They then blocked the client's own next group, of which 72% succeeded. A new group now cancels them first, and 97% do.

## Phases

A start follows from the order's deadline on the link's clock. An idle end hears its station only every 10 s, and its bound on that clock can then be 4 ms out, so it asks the station before it passes on such an order.

Links' clocks also drift. At up to 200 ppm, four standing orders were 15 ms apart after 40 s. The requester's node now moves each order's recorded deadline, and the periods with it. The new phase takes effect with the next grant, because
fencing a grant could cost a period. The worst spread was then 1.4 ms for periods of up to 1.5 s, 2.8 ms for periods of 5 s, and 8.6 ms for 20 s, in eight seeds.
So the lead now does fence a grant whose next turn is over a second away. Those spreads became 1.6, 1.3 and 1.1 ms, and 1.8 ms for periods of 2 s. With ten faults in each of 90 runs, 2,200 sets were served, against 2,198 before.

At first the phase was held to the node's clock, which a restart loses. One restart then left links over 2 ms apart for good. It now follows the clock of the client that placed the order, and the worst of 20 restarts is 1.6 ms.
