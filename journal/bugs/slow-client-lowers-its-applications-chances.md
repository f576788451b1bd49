# One slow client lowers its whole application's chances (open)

**Found by** measurements of the policy.

**How it shows.** Two clients of one application each place 100 orders for one stored pair within 60 ms, in turn. One of them takes its pairs up to 40 ms late.
The prompt client then has 71 orders admitted at the link's lead, and 94 at the follower. Beside another prompt client it has all 100.

**Cause.** `Lags` keeps one set of samples for each application.

**An attempt.** In 2173ec55, a node also keeps samples for each connection, and judges an order by those of the client that places it.

| Orders admitted, at the lead and at the follower | As it is | With the attempt |
|---|---|---|
| The prompt client's | 71 and 94 | 100 and 100 |
| The slow client's | 93 and 90, of which 18 fail | 6 and 9, of which 3 fail |

The slow client is shut out, as a refused order gives no new sample. A fix would have to retime each connection by pings, and keep the lags apart in the lead's plans.
The lead also judges an order before the far node has chosen its receiving client, so a slow receiver would still count for all.
