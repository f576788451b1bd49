# Orders that wait, and groups that go on

## The problem

An idle link refused a part of any burst of more than a few dozen orders, although each had an hour. So every application needed a retry loop.
A group got at most 16 rounds, all in its first second, and was refused on idle links with 20 s to spare.

## Where an order waits

| Option | Verdict |
|---|---|
| In the node, as a longer queue | Not built. A waiting order would be one more thing to replicate, bound, recover and share fairly, and would be a promise without a chance. |
| In the library, with the first request sent again | Not built. The node takes an old `submitted` for a request that was held up: it blames `delay`, repeats its earlier refusal, and after a restart of both ends answers `node_unreachable`. |
| In the library, with a new request for the time that is left | Taken. The node needs no change, and tickets, turns and hubs work as they are. When too little time is left the link says `hopeless`, which is the signal to stop. |

- A link remembers plans for 32 shapes of terms, and forgets them all when it has more. So the time that is left is rounded down to six bits, which costs at most 3% of it.
- Only the first of a line of like orders tries. That keeps their order and their cost: 200 sets on a virtual link take 5.4 s, where gathering alone takes 4.9 s, and meet fewer than 200 refusals. The price is one admission for each round trip in a line.
- Unlike orders have a line each, so all the lines for one link share 100 retries a second.

**A wrong guess.** An ID of the application's own seemed free to use again after a refusal. But if the requester's node leads, it admits the order before the other node turns it away, and the name is then taken.
Ordering before the receiver ran used the ID up every time. A chain of derived IDs would make `look_up(id)` answer for the wrong order. So such a call first asks `get_receiver`, which also shows a dead peer.
A race, or a follower that is short of CPU, can still use the ID up.

## One call is one order

That design left each try an order of its own to the nodes. Testers found eight ways in which this showed, such as a used-up ID, a false reason, and levels that were mostly refusals.
The call still waits in the library, but each try now says when its call began, and its ticket carries that to both ends.

| How to keep a turned-away try from using up the ID | Verdict |
|---|---|
| Free the name of a refused record | Not built. Facts name an order only by its name, so a late one could hit its successor. A receiver that had seen the try would get two outcomes for one name. Each try would still leave a row. |
| Ask for the receiver's places first, as before | It does not take the place, and knows neither the terms nor a stall. |
| Keep the place first, and never give an admitted try up | Taken. No rule of the history changes. |

**Four wrong guesses.** Testers found three within minutes, and the search found the last.

- A kept place at first counted towards `max_open`. Tries for a distant window then cost another application 5% of its orders at an idle receiver. It now keeps out only other tries.
- An admitted try at first waited until its deadline. After a stall of 2 s a standing order was acknowledged past its last period, and fulfilled with no set. A try is now given up once under twice its work's time is left, and idle disks are tried before the admission.
- The log's cancels belong to no link, so a change of workers gave them to only one.
- If both nodes restart and lack a try, the call at first went on under its ID. But two old disks had lost a try that the receiver had seen, which made two orders of one name. No node can rule that out, so the call is `Unanswered`.

**The reason** is the obstacle that took the most of the wait. The last refusal is the least reliable, as it was given to the shortest terms. A refusal that holds for any terms also counts for the other lines of that receiver, since 300 lines get only one retry each in 3 s.

**A steady excess.** The first in a line has the least time, so the link could admit it only when idle. Last in, first out would break the promised order, so calls give way for good instead, and only within 250 ms of the point at which they were lost anyway. The table has fulfilled orders on a virtual link of 200 pairs a second, ordered at its lead.

| Orders | One every | Plain calls | Waiting calls |
|---|---|---|---|
| 600 of 4 measured pairs, 300 ms | 5 ms | 144 | 147 |
| 600 of 4 measured pairs, 100 ms | 5 ms | 136 | 131 |
| 500 sets of 8, 1 s | 10 ms | 106 | 112 |
| 2,000 single pairs, 1 s, turns of 1 ms on one CPU | 2 ms | 170 | 203 |
| 2,000 single pairs, 300 ms, turns of 3 ms on one CPU | 1 ms | 57 | 44 |

The last row shows the price of the round trip for the place: at the follower both get 69.

**A cancel for a client that is away** goes on the node's own disk. On the links' disks it would outlive that one, but a cancel names no link, so a hub would write and send it once for each.

## Groups

The case is three links of 200 pairs a second, sets of 8 that last 50 ms, and a deadline of 20 s, on real processes. Each row is ten groups, on a machine that was running other work.

| Option | Fulfilled | Rounds until the winner | What the links stated for a round |
|---|---|---|---|
| 16 rounds, as before | 0 | | |
| 16 more whenever all have failed | 5 | 5 to 82 | 0.006, against 0.07 in a quote |
| One more for each that fails | 6 | 12 to 37 | The same for the first 16, of which one won |
| Also quotes first, and first rounds one at a time | 9 | 1 to 49 | 0.04 to 0.06 |

The 48 legs of one booking make the nodes seem slow, and the links then plan all those legs with a wider margin, and few of those rounds win. Groups with short deadlines still book all their rounds at once, and may gain in the same way.

**The chance of rounds that are not yet booked.** On a virtual pair of links, a group that never wins got 317 rounds in 20 s alone. It got 94 to 101 beside five sets a second, beside those and a key order, or beside a flood. So its chance counts a quarter of them.
On links that stay idle this understates it: a stated 0.98 is a true 0.9999. A group with a round's chance below about 0.03 is refused at 20 s, although idle links would serve it.

A modest application beside such groups had 459 of 584 orders fulfilled, against 542 alone, and 396 beside a loop of one-second groups that obeys the retry times.

## On real processes

These are drills of the independent check, on three cores of a machine that was running other work. The link makes 200 pairs a second.

| Drill | Result |
|---|---|
| 200 sets and 20 groups wait at once | All were fulfilled, in 13 s. |
| Eight sets a second in a window of 40%, beside a week-long key order and a flood of weight 100 | 1,320 of 1,320 were fulfilled: with no fault, and after a restart of both ends, a lost disk, an old disk, and a take-over of each end. Without the window 29 to 57% were. |
| A flood beside an unused window of 40% | It got 1,746 orders, and 1,718 without the window. Luck alone moves that by about 1%. |
| 1,000 windows on a link | Its median answer took 0.93 and 1.12 times as long in two runs, against another link's. |

The first version of the window's drill had floods of equal weight, and showed nothing: sharing alone served every order of so modest an application. It now runs that control itself.
Ordering without `wait` costs the library one more call, or 0.6 µs.

## Rounds must not overlap

At first a round that failed early was replaced at once. The search found that after a receiver's restart, every later leg was admitted at 0.999 and missed: the lost client's set stayed held, and the node withheld the next sets.
A link counts on an earlier round's set being held until that round's end, and no longer. So the next round now starts after that end, and a group whose one round lasts until its deadline still fails at a fault.
