# Deadlines that no clock remembers, and holders that only seem lost

## A deadline on a clock that has jumped

Deadlines are on the link's clock, which starts again from the wall clock when the station's machine
reboots. A running node also kept each on its own clock, and corrected the record if the two came
more than 20 ms apart. Of 200,000 seeds, 4 failed a measured order early (2021201, 2043716, 3025857,
3056487), although the draw left out the worst case, in which both ends restart.

The first guess was that only a restart could cause it. But a deadline did not say which clock it was
on, so an end that had not yet noticed the reboot read new deadlines on the old clock, and later
"corrected" them. In a script with no restart, a 60 s order was left with 3,653 s.

| Option | Verdict |
|---|---|
| The holder restates, and the lead waits 3 s for it after any restart | Fails for a holder paused for longer, and leaves the false corrections. |
| The same, waiting the order's whole deadline again | Every double restart then puts off lost holders' endings, by up to 7 days. |
| Name the clock, and fail any order whose deadline nobody knows | Loses key orders after an ordinary power cut, when the wall clock is right. |
| Name the clock in a message from the station | The station and device channels share one estimate of the clock, so the name could lag its readings. Nodes of 0.1.0 cannot read a new message. |
| **Name the clock in the handshake; the holder restates; the lead waits only if the name has changed** | Chosen. The 20 ms threshold goes, as nothing is compared any more. |

Only the last was built. The name is 8 more bytes in an offer, sent only to a knock that asks for it,
so machines can still be upgraded one at a time. An unnamed clock matches any other.

A take-over without a saved deadline, after every clock that knew it has stopped, gets the wall
clock's answer. The only sure lower bound is 0, which is the third option again.

## A deadline that wore away

An end keeps a deadline as a lower bound on its own clock, and moved it to a new link clock as a lower
bound again. So each reboot of the station took 0.08% off the time that remained, so 20 would take about a
minute off an hour. The move now gives back the allowance that the first conversion took. The result is
an estimate, but each reader of it allows for drift once more, and the test keeps the loss under 0.2%.

## A paused holder

Seed 2032281 paused a holder across its node's restart, and the order was `unconfirmed` 3 s later.
The node had treated "not connected" as "hung up", though it had seen nothing. Now only a connection
that it saw break, or a take-over, starts the 3 s. Mere silence gets 60 s, as it always did for a
connected holder; so does a holder that the node itself dismissed.

The price is that when a client dies together with its node, the receiver of a sealed order hears
`unconfirmed` after 60 s and not 3 s. The audit waits as long in that case, and no longer excuses
`unconfirmed` for a 3 s pause across a restart. No finite wait is enough for every pause; the
[rare cases](../docs/limits.md#rare-cases) give the interleaving.
