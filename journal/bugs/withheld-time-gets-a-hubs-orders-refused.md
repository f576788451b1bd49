# A hub whose host withholds CPU time refuses orders that it could serve (open)

**Found by.** Replays of [hubs](../hub-losses.md) on busy virtual machines.

**How it shows.** The hub refuses orders for `cpu` while most of its core is idle. If the stalls are short, it refuses few, and fails more than it has stated.

**Cause.** We expected the [booking of CPU time](../booking-time.md), but the refusals come from [the allowance for a starved node](starved-node-blames-others.md).
Three of twelve timers that are 10 ms late begin a spell. Every herald is then taken to be as late as those timers, which leaves short-lived pairs too little time.

## Attempts

The virtual hub has 12 links and one core, of which it needs a third. Stalls of a random length, 10 ms on average, take a quarter of the core. Each row has 4,608 orders, in eight lives.

| | Fulfilled | Failed | Failures stated |
|---|---|---|---|
| With no stalls | 4,607 | 1 | 5 |
| As it is | 2,122 | 12 | 8 |
| A link that has recent heralds goes by those alone | 4,421 | 41 | 5 |
| That, but a slow herald takes at least the timers' mean wait | 4,355 | 37 | 8 |
| A spell ends once fewer than three timers are late | 3,440 | 19 | 7 |
| A spell counts only if the mean wait is 10 ms | 4,157 | 37 | 5 |

The first attempt is the commit "Try judging a stalling node by its recent heralds". With half of the core withheld, it fulfilled 4,071 in place of 857, and failed 99 where it stated 6.

We also ran it on real processes, with 12 s of `exchange --scale 0.06` on four cores. Signals stopped the hub for a quarter of the time. These are three alternating runs of 1,382 orders.

| | Fulfilled | Missed hand-overs | Failures stated, in all |
|---|---|---|---|
| As it is | 1,136, 1,154, 1,068 | 2, 3, 3 | 24 |
| With the attempt | 1,372, 1,376, 1,373 | 9, 3, 8 | 6 |

**Why none was kept.** Each serves far more, but turns true chances into false ones, and a refusal costs less than a broken promise. A fix needs chances that allow for rare, long stalls.
[The attempt at those](stalls-fail-admitted-orders.md) was undone. No attempt changed anything for stalls of 3 ms, where 12 orders failed and 5 were stated.

**Tests.** The first two of tests/virtual/test_open_machines.py are expected failures.
