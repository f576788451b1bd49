# A clock that is not slewed

Until 0.2.0 every part read `CLOCK_BOOTTIME`, and allowed it 200 ppm. A time daemon slews that clock by up
to 10% (chrony's default is 8.3%). A bound on a remote clock gave way only to a tighter sample, so a slew of
100 ms left it wrong for 250 s, and pairs were handed over at fidelity 0.25.

## The clock

Linux has no clock that is both unslewed and counts suspension. `CLOCK_MONOTONIC_RAW` is the first, and
`CLOCK_BOOTTIME − CLOCK_MONOTONIC` is the time suspended, as the two are slewed alike.

| Way | Readings | Why not |
|---|---|---|
| Check for a suspension only now and then | 1 | The first reading after waking is the one that would deliver a dead pair. |
| Check only when `BOOTTIME − RAW` has moved | 2 | A slew one way can hide a suspension. |
| `BOOTTIME − MONOTONIC + RAW`, with no state | 3 | A pause between the first two readings, during a slew, makes it step back. |
| **The same, keeping the largest difference seen** | 3 | |

It costs 0.3 µs against 0.07 µs, with no system call, on one core of a shared virtual machine.
Two processes differ by the few tens of nanoseconds between two readings.

## Timers

Neither `timerfd` nor an event loop can sleep on the raw clock, so a sleep can be a tenth too long. That would
miss a client's deadline, whose margin is 2%, and use up the grace of a keep-alive. A sleep of over 9 ms
therefore stops short, so that it is at most 1 ms late, and another follows. Each factor of ten adds a wake-up, but
only to a timer that runs out, and `Loop.wait` takes those without a turn of the core. Measuring the daemon's rate
would spare them, but a slew can begin in mid-sleep.

## Clients whose clock may be slewed

A client that follows the earlier documents has such a clock, and a slew can begin after its last line. So
detection alone cannot be safe. The node allows 10.1% unless `hello` says `steady`. That costs such a client a
tenth of each pair's remaining life, and a tenth of the time since its last line; the node pings first if that would be
over a quarter of what is left. A half was too much: a clock that is slewed forwards loses nearly twice the allowance.

At first `born` was the sure bound on each attempt's time, and `decay_ms` was short by the allowance too. That took a fifth
of a pair's age from its life, and lost sets that had been gathered just in time. `born` now follows from the age.

Deadlines are converted without that allowance. With it, an order of 83 minutes would be planned, and handed
to a successor, with 9 minutes that it does not have. A wrong deadline at the node decides no outcome falsely,
as the holder keeps its own.

Requests bound a client's clock only from below, so a clock that falls behind looks like a slow connection.
Only a `pong` bounds it from above. A line that seems 5 ms late therefore draws a ping, at most once a second.
A client that claimed to be steady can still get a bad hand-over before its first such line.

Of 4,000 seeds with slews, none breaks a promise. With the allowance cut to 401 ppm, 111 of 400 do.

## Bounds that contradict each other

Dropping both would leave a link without a clock until the next keep-alive. Going back to the latest sample of
each kind usually keeps one. A link's bounds stay narrow afterwards, as both of its clocks are ours.

## What was saved on the old clock

On the same boot, `CLOCK_BOOTTIME` can still be read. So a cursor's deadline is converted when it is resumed, and a
link's clock is carried over with its reading and its name. Treating the upgrade as a reboot would have been
less code, but would have set the link's clock from the wall clock, and put every recorded deadline in doubt.
A network of the earlier release, stopped in mid-order and started with this one, fulfilled the order from its old cursor.
