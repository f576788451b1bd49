# Admitting only what a node has the time for

This replaces the limits of [a full machine](full-machine.md). The pressure described here has in turn been replaced by [booked time](booking-time.md).

## The problem

`exchange` offers one hub with 256 links 2,000 orders a second. 0.3.0 fulfilled none of 19,945, failed all 374 that it admitted,
and refused 5,197 as `link_down`. It had four mechanisms: turns, a rate limit that halved for every 20 µs of lateness,
spells of stalls, and allowances.

All runs are on real processes, on 8 cores of a shared virtual machine, for 8 to 10 s. Other work on the machine changed a
process's speed by a factor of two between runs, so small differences mean nothing, and most rows are single runs.

## Where the hub's time went

We timed the hub's handlers in buckets of 250 ms. We had guessed that orders filled it. It was in fact full for five seconds *before the first order*.

- 784 clients connected while it was catching up, so their pings were slow. It took each for a distant application, and told all
  128 leads of each one. That made the next pings slow. Telling took a fifth of its time, and sending most of the rest.
- A quarter of the orders come from neighbours that lead their link. They admit those without asking, so the hub's line never saw them.
  All 98 failures in one run's first second were of that kind.
- The one UDP socket took its turn among hundreds of clients' sockets, 64 to a poll. At three times the load the hub read 200
  datagrams in 250 ms, in which it read 1,600 clients' lines. So its peers called it down.
- It ran at `nice` 15 like its 256 neighbours, and waited for a CPU for 28 to 38% of the time that it was runnable.

## What each step gained

| Step, each on top of the last | `exchange`: orders a second, kept |
|---|---|
| 0.3.0 | 0, 0% |
| One gap, raised by each order that meets late work, and obeyed by the requester's node | 221, 95.5%; 129, 89.8% |
| News goes to a few links at a time, and a ping's time leaves out the node's own waits | 254, 99.3% |
| The step grows with the excess, and the signal is the wait of the line's head | 295, 99.97% |
| A quarter of the step, and easing that starts more slowly | 344, 99.97% |
| The same, when other work halved the machine's speed | 173, 94.4% |
| A jammed follower turns down its leads' orders | 172, 98.2% |
| A hub keeps its priority | 217, 99.9%, beside 142, 98.4% without |
| Datagrams are read in every turn | 212, 99.9%. At `--load 3`, `link_down` fell from 1,117 to under 20. |
| As it ships, for 20 s on a new seed | 315, 99.8% |

On 32 quiet cores, three seeds gave 230 to 255 a second and 99.9%, where 0.3.0 gave 1 to 4.

| In turn with 0.3.0 | Now | 0.3.0 |
|---|---|---|
| `overload` | 283 a second, 98.5% kept | 283, 98.7% |
| `uneven` | 293, 98.2% | 259, 98.0% |
| `uneven` on 4 cores, side by side, six seeds | 165 to 271, 97.9 to 99.2% | 90 to 184, 97.2 to 99.5% |
| `pulse` | 55% of orders, 92.9% | 45%, 89.4% |
| `tidewater --scale 0.25 --load 10`, four runs | 256 to 343, 95.8 to 97.1% | 176 to 274, 97.2 to 98.7% |
| `bright --scale 0.25` | 91 and 95% of orders, 99.4% | 85 and 89%, 99.4% |

The metro kept less than 0.3.0 did, as twice as many orders failed in its first second. The old steep curve had shut it sooner. So a gauge of
40 nodes or more now follows their timers more quickly, and closes the gap at once when they run four times too late. These ran in turn on 23 cores, for 3 to 4 s.

| `tidewater --scale 0.7` | With that | Without | 0.3.0, run apart |
|---|---|---|---|
| `--load 10` | 935 a second, 98.3% kept | 632, 92.9% | 1,002, 97.1% |
| `--load 20` | 636 and 607; 95.7 and 96.2% | 138 and 612; 64 and 90% | 345, 84% |

`pulse` then kept 97.9% against 90.7%. The same rule for every gauge refused modest applications on small machines, whose few timers are late by chance.

## Why the rule looks as it does

| Choice | Why |
|---|---|
| Orders raise the pressure, and time lowers it | The gain then scales with the flood. 2,000 orders a second close the gap in 0.2 s, and 300 move it gently. |
| The pressure is a logarithm | One flood needs a gap of 3 ms, and `exchange`'s 1,500 flows need 4 s. |
| It rises by at most one in 20 ms, unless a large machine is swamped | `pulse`'s hundred orders in a millisecond must not shut out the next second's. |
| A flow earns credit only between its orders, and starts with a random part of one | A bucket that starts full lets 1,500 flows through at once. |
| A flow is an application on one link | That is the share that entlink promises, and a peer's gap concerns only its own link. |
| Timers still measure the wait | Every input waits as long as they do, and a distant station does not look like a lack of CPU. |

## What failed

- **A step of 0.025 on the line's age, with easing by the square of the time.** The gap swung between 2 and 16 s about once a second, for 225 orders a second.
- **The pressure alone, on a crowded machine.** It reacted too slowly, and stayed high long after a burst of other work: 218 a second, 95% kept.
  Widening the gap at once by the present lateness gave 317 and 98.6%.
- **No orders spared.** On a machine whose every turn is slow, the gap closed to 2 s although refusing helped nothing.
- **Sending every order through the line.** It was simpler, but cost 700 to 1,300 bytecodes an order.
- **16 events a poll, for shorter turns.** A modest client then waited behind 150 of a flood's connections.
- **Pausing the line for three times the mean lateness after each order.** `pulse` kept 97.2% against 96.1%, and 89% against 84% on 4 cores.
  But it fulfilled 64% against 69%, and `exchange` 225 against 265.
- **Calling a follower jammed once a grant had waited 15 ms to be armed.** We saw no gain at a sudden load. On a virtual hub with turns of 5 ms it
  turned down a tenth of all orders, modest ones too, and fulfilled a quarter fewer.
- **A new reason for a defect in planning.** Clients of 0.3.0 drop the connection at a reason that they do not know, so it is `hopeless`.

## What is left

- The hub spends about 2.5 ms on an order, and 0.1 to 0.2 ms on refusing one of its own clients'. So at `--load 3` it levels off at
  half to two thirds of its best, and at far less on a slow machine. A quarter of its time is in the kernel's sends.
- When six times a node's capacity arrives at once, up to 50 orders of the first 0.2 s fail. At twenty times up to 90 do, in every run, and one audit
  reported `chances_overstated`.
  The gap then overshoots, and the next second serves half as many.
- A burst on a machine with too few cores still fails a tenth of what it admits, as the hub does not see its stations wait.
- An order for 1,000 pairs takes 35 ms to judge, and tens of milliseconds more at its heralds. No rule of shedding mends that.
- An application that keeps four orders of 5,000 pairs open is still mostly refused for `cpu`: 0 to 13 were fulfilled in 20 s, where 0.3.0 gave 0 or 1.
  Each judgement takes 0.1 to 0.4 s, and swells the lags that the lead measures meanwhile. With no rest at all such a flow filled the core and got nothing.
  So a lone flow pauses 10 ms after such a step, and the node reads its clock again before it sends. That halved its CPU. Judging must become quicker.
- Channels' own retries have no budget.
- The code has 500 lines, where what it replaced had 300. Telling peers and the rounds are new.
