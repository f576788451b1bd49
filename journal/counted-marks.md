# `complete` needs a count

**The problem.** A span said that the store had every order of some time, and the store then subtracted lists of doubts from it. Each doubt that we had forgotten gave a false bill: a store that went back, a pruned hour that was short,
an emptied end. Thirteen such cases were reproduced on real processes. They shared one cause, which is that nothing compared what a store held with what the link had recorded.

## What to count

| Option | Verdict |
|---|---|
| A counter for each hour, which each end raises when it files an order | Not built. That is how [0.5.0 counted](record-store.md#the-problem), and replays, second filings and merged disks counted orders twice. |
| Number what an end sends on a connection | Not built. It shows that a store has gone back, but not that the end itself lacked orders. |
| A digest of each hour's rows | Not built. It cannot tell a store that has less from one that has more, and the running hour always differs. |
| The lead numbers the orders of each epoch and hour, and the ends keep the highest number (chosen) | Taking a maximum is safe to repeat and to merge. Facts become safe in their order, so a safe number counts all before it. |

Such a *series* is a range of stamps, so a store counts its rows in that range. Rows that came after the mark cannot stand in for missing ones, and the tables need no new column.

A count of orders misses two things. A row that came only as open, and that its link no longer lists, does not count, since it lacks its end. And a filed order can still get a verdict, so the counts list those few orders with how far on each is.
Refusals have no rows, so each end counts its own by hour and process, and tells its peer with each mark. Service levels therefore need a mark from each end at which the orders can have been placed, where a bill needs one from either.

The highest number can also count too many. The seed search found three cases in 400 in which a lone end had restored a ticket, while its peer had the original. The merge keeps one record, and the hour stayed `incomplete`.
So the counts also list the orders that gave way to another record of their request.

A record first named its series by a whole stamp. Those nine bytes raised the orders that reach a full hub only to be refused from 1.38 to 1.53 for each one admitted, in one seed of eight, and changed two more. With a small offset, all eight are as before.

An end passes its counts to its peer in each catch-up. So an emptied end can say what a store must have, although it has none of those orders. That removed two needless gaps, which came from ends that doubted all time before their catch-up.

## Only what has changed

An end keeps 400 series, which is about 10 kB. Sending those every few seconds would cost a large network more than its orders do. So a span has only the counts that have changed, and names the span before it.
A store that lacks that one has gone back, and ends its connections. Without this rule, a restored store loses some rows together with their counts, and the next span covers the hole.

## Pruning

Sparing an hour until it is whole would let a long backlog outgrow any bound. So frozen sums say which runs of numbers they have, and a later row is added only if it lies outside them. A whole series is one run.

## What counts cannot show

- **Orders that no disk knows.** After a crash of both ends, the counts may be old too. So spans still have times, and the hole before such a restart is `presumed`. Any other hole is now `incomplete`, where it was `presumed` unless a loss was known.
- **A link's beginning.** Two emptied ends look like a new link. We first let a store call the time before it `unverified` until it had heard from its twin. That doubted every link of an emptied store, and every link that was added while the twin was down.
  So a running node that is given a link knows that it is new, and a store that is in step tells the ends, whose disks keep that.
- **A planned stop.** Without take-over, nothing vouched for a disk. The node now writes into its log the inode and change time of the folder's mark of a clean stop, which no copy of the folder reproduces.
  A snapshot of a whole machine does, so only bills rely on it, and only if both ends have it. A store that has heard of a later series still says `presumed`.

## Checks and costs

The second model in [`records_model.py`](records_model.py) has a link, two stores, pruning and counts. In 2,000 runs it finds no fault, and without any one of its six rules it finds one in 212 to 1,070.
`tests/records/test_proof.py` plays such faults against the shipped code, on SQLite and PostgreSQL, and fails if the counts are ignored.

An order costs about 130 more bytecodes of 30,000, its record about 5 bytes, and its row about 11. A question counts the rows of each hour whose sums are not yet stored. The dashboard now asks the nodes too, once for each reading of the service levels.
