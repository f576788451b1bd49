# One admission rule

## The problem

c0a837b had about 30 mechanisms and 199 constants, each added for one case. It reached 0.93 of capacity with one application on a link,
but 0.77 to 0.84 with unlike ones, and four known cases locked an application out. [docs/scheduling.md](../docs/scheduling.md) has the rule that
replaced them. It was 2,340 lines against 3,460. Standing orders and test pairs have since taken it to about 3,400, with 70 constants.

## Where the capacity was

A model of `overload`'s link at 1.5 times its capacity, before any code:

| Controller | Of capacity | Kept |
|---|---|---|
| Answers at once, knowing only the queue | 0.934 | 99.55% |
| Answers at once, knowing every half | 0.954 | 98.5% |
| May put an answer off for 10, 20, 40 or 100 ms | 0.941, 0.951, 0.957, 0.959 | |
| Admits everything | 0.971 | 82% |

The link runs dry because an order that does not fit now is gone by the time that it would. Waiting beat knowing, and needs no
message from the station. Its price is the answer's p99, which went from 6 to 81 ms on busy links.

## What each mechanism gains

Virtual time, seed 11, hand-overs of 0.9 ms, at about 58a6fda. Each row switches one thing off.

| Without | `overload` | `uneven` | `fleeting`, of orders | `crowded` (modest) | `tidewater` |
|---|---|---|---|---|---|
| nothing | 0.941 | 0.906 | 0.703 | 0.799 (96%) | 0.974 |
| waiting | 0.916 | 0.853 | 0.607 | 0.794 (92%) | 0.975 |
| a warm memory | 0.900 | 0.891 | 0.667 | 0.796 | 0.956 |
| room for others | 0.941 | 0.914 | 0.703 | 0.799 (57%) | 0.974 |
| gaps for bookings, in place of tolls | | | | (93%) | |
| margins that follow the load | 0.940 | 0.901 | 0.707 | 0.800 | 0.986 |

Passing by deadline, room for two orders and the barest margin change none of these. They stay for floods of patient orders, of
small orders, and for orders that fit no other way. One margin for all loads serves more of the metro, but only because it makes every link wait, and it
gives more one-sided pairs.

## Delays

The first version did well in virtual time, and got 0.33 to 0.88 on real processes.

- A power-law tail for hand-overs made margins huge after one pause. It is exponential now.
- A running mean of logarithms missed an application that is quick and slow by turns. A window of 32 samples, less the worst, sees it.
- Every estimate that causes refusals stops its own samples. So a refusal for a delay makes the link measure it again.
- A grace that shrank with the measured round trip let a device reset a delivered half. It is now 0.1 ms for a device on the node's
  machine, and otherwise 1 ms and a round trip.

## What the reference scenarios hid

All of them passed at 5c2c770. Porting the old planner's tests, the independent check and random links then found these.
The wrong guess was that the audit would notice: it passed nearly all of them.

| Fault | Before | Rule now | After |
|---|---|---|---|
| Two hoarders on an idle link each left room for the other | 2 of 60 | a hoarder makes way only for shorter holds | 60 of 60 |
| Weights of 3 to 1 beside one slow stream | 519 to 354 | a toll refuses only where a modest flow would gain | 642 to 229 |
| Warm halves kept a measured order waiting | 3 of 6 failed | they are reset when measuring starts | none |
| Pings wiped out a slow application's overstay | 41 failures, 4.5 stated | pings wait, and the next release decides | about 10 |
| A small order that passed a set cost it its halves | 13 of 49 failed | a set that is passed is charged its whole time | none |
| 50 pairs on 20 qubits, held for 100 ms | forecast 172 ms, true 216 | whole rounds, with no variance for waiting on qubits | 214 |
| Patient sets left no time for those that pass them | modest 49%, goodput 0.53 | they must afford the passing | 82%, 0.66 |
| A quiet link forgot its follower's distance | 75 of 397 failed, 15 stated | it keeps what the round trip explains | 13 of 219, 8 stated |

A modest application among a flood and six of every shape had fallen from 91% to 53%. On the link that barely serves it, each step:

| Step | Its orders fulfilled |
|---|---|
| At first | 53% |
| Its share is at least an equal part of the whole link, whatever is booked | 56% |
| Luck is allowed for in what it asks, by 1.5 standard deviations | 68% |
| A booking on a busy link is held to its flow's share | 76% |
| 3 standard deviations, and patient orders allow for more passing | 83% |
| Tried and dropped: bookings 300 ms ahead, or 300 ms more slack; more examples to leave room for | 79 to 86% |

That is still under c0a837b's 91%, and under the test's 85%, which is left as an expected failure. c0a837b got there by
leaving the link idle: its flood had 20 pairs a second, against 45 now. An idle link now takes the flood's order, and on this link
no order fits behind another.
