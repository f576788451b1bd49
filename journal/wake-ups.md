# Counting wake-ups

*This describes heralds that went to the lead alone, which [grants](grant-or-direct.md) have replaced. Commit c0a837b has that code.*

## The problem

The first working version (522fb56) took 10.4 to 12.1 cores for Tidewater, against a target of 4. A turn
that read one datagram and sent nothing cost about 175 µs, so we counted turns by their cause, in a
virtual replay of `tidewater --scale 0.1`.

| For each order | 522fb56 | f6b2e4e |
|---|---|---|
| Node turns | 39.0 | 20.8 |
| of them, a bare acknowledgement | 13.5 | about 2 |
| of them, a timer | 3.6 | 2.2 |
| Station turns | 14.2 | 13.5 |
| Datagrams from nodes, second copies included | 50.8 | 40.6 |
| Syncs | 5.2 | 4.9 |

Alternating runs of 20 s on a 32-core virtual machine, whose host was at times badly oversubscribed:

| Cores | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 522fb56 | 22.2 (nodes hung in a planner bug, since fixed) | 12.1 | 10.4 |
| f6b2e4e | 13.3 (300 s of CPU withheld by the host) | 8.6 | 9.8 |

Halving the turns saved only a fifth of the CPU. We had expected nearly half: the turns that went were
the cheapest ones.

## Decided before the first version

- **Heralds go to the lead only**, in batches that the lead asks for. Two wake-ups for each of 10,000
  heralds a second would have been about 3.5 cores by themselves. An order takes 2.3 herald reports.
- **Plans count from the start of the epoch**, so a herald or a commit does not need a new arm.
- **The station has no disk**, since the lead names each epoch.
- **Hardware that drops old halves by itself** was rejected. Committed halves would need pinning, which
  puts a round trip to the device before every hand-over, to save 0.8 drops an order.

## Acknowledgements

| Option | Cost | Verdict |
|---|---|---|
| Acknowledge every urgent datagram at once (522fb56) | 13.5 turns an order | replaced |
| Acknowledge on a timer | on a quiet link the same wake-up, plus the timer's | removed |
| The station adds the device's acknowledgement to its own datagrams | 2.0 datagrams to nodes an order, against 0.7 | tried, not kept |
| **Send twice, do not acknowledge, and probe when something is late** | both copies are lost once in 10,000 at 1% loss | chosen |

The price: bookkeeping that nobody waits for, such as `recorded`, now rides on keep-alives and can take
12 s. Loss that comes in bursts takes both copies together, and then costs up to half an order's deadline.

## Other changes

- An admission is synced before it is sent, so the follower wakes once for it. That cost about 1 ms of
  answer time. Stored commits still sync at both ends at once, because their pairs are decaying.
- A client's acknowledgement and verdict wait for its release: 6.0 client turns an order became 3.6.
- Each turn polled every part of the link: about 50 calls that found nothing. Making sessions, epochs
  and timers event-driven took an order from 2,170 calls in `node/` to 890.
  [cold-turns.md](cold-turns.md) does the same for the channel and the station.

## What is left

The profile is flat: no Python function has over 5%, and system calls are a third. An order needs about
17 turns in this protocol, and each costs 300 to 500 µs on these machines. Reaching 4 cores would take
fewer processes, or a protocol that trusts one disk.

## Polling instead of sleeping (rejected)

Goodput under overload follows the hand-over time, so we tried letting each process poll its sockets for a
while before it sleeps: four lines in `runtime/io/loop.py`, not committed. Two 15 s runs each of
`overload --scale 0.25`, on a machine at a load of 18 to 25:

| Polls for | Share of capacity | Hand-over p50 | Cores |
|---|---|---|---|
| no time | 0.885, 0.895 | 3.0, 2.8 ms | 0.9 |
| 1.5 ms | 0.893, 0.900 | 2.6, 2.6 ms | 2.3 |
| 20 ms | 0.900, 0.905 | 2.5, 2.3 ms | 5.3 |

A core for every process buys 0.012, and would make a machine that is short of CPU collapse sooner. So most of
a hand-over is the five turns themselves, and not the waking.
