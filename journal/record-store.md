# One row for each order, in a store with a twin

## The problem

A link's history existed only at its two ends, and its usage was counters that they merged. A counter cannot say which orders it holds, so after broken catch-ups and returning disks
orders were billed twice or vanished. Two rounds of patches did not end that. Nobody could list last week's orders either, and a restart erased all refusals.

## Where a third copy could be

| Option | Why not |
|---|---|
| At the station | Every order waits for another sync, and the copy leaves with the link. |
| A high-water mark for each link | Verdicts, voids and seats have no stamp, and a mark cannot give the true outcome. When one was rolled back too, 31 of 1,500 seeds failed. |
| In etcd | It is optional, has no queries, and stops take-over when it is full. |
| In object storage | It cannot merge or look up a row, and each host needs a key. |

So the ends send their records to a database, with spans of time for which it then has them all. [`records_model.py`](records_model.py) is a randomised model of one link and such a store.
It ran 20,000 times for each design before any code was written. Leaving out any one of its nine rules makes a check fail.

| Runs with | Counters | The store |
|---|---|---|
| a contradiction outside the window | 66 | 0 |
| a contradiction inside it | 520 | 386 |
| an order billed twice | 22 | 0 |
| a gap that is not named | 835 | 0 |
| a finished order lost that could have been sent | 98 | 0 |

The *window* is where two old disks can still undo news: it had not reached the store, the store was restored to before it, or the recorder did not answer in time. The model ships as slowly as it fails, so its window is wide.
A prototype on the virtual cluster found one more rule. Seed 500150 of `archives` admitted one request twice, so a doubted or open row is left out if its request has one that got further.
That rule must not cover sure rows, or a client that repeats its clock's reading would order for free.

## Finding a request's other row

Rows are kept by hour, and at first only the hours within two minutes of a row's deadline were searched. Clocks that had jumped further got one request billed twice.

| Option | Verdict |
|---|---|
| Try every hour that the store has | That is 840 look-ups for each row that comes as open or doubted, and every measured order first comes as open. |
| Index only the unsure rows | An unsure row that comes second must still find a sure one, so it needs the first option too. |
| Let the node mark a request that may have been admitted before | It changes the stored record, and an open row would still need both searches. |
| Index all rows by link and name | Chosen. No rule reads a clock, and a look-up by ID takes one search in place of 840. |

Side by side on SQLite, a row grew from 402 to 471 bytes, and the twins' writes from 8.8 to 11.7 MB a second. Their CPU stayed at 0.16 cores, and 15,200 orders a second became 14,800.

## The twin

| Option | Verdict |
|---|---|
| Fetch only the time that the store's own spans lack | It misses late news of an order from a covered hour. |
| Compare digests by day, hour and link | It needs no cursor, but the running hour always differs, and that is the one that an emptied store lacks. |
| Always follow the twin's numbered changes | Chosen. The cursor is saved with the rows, so an outage, a restore and an empty disk are one case. Followers of `entlink orders` use the same feed. It costs about a fifth of the CPU. |

Three things were wrong in a first draft.

- A restored store gives out its numbers again, so a follower would skip the new changes. Taking numbers from the wall clock fails after a clock that was ahead. Each writer now begins a *run*, and a cursor names its run.
- A span can have a lower number than a row that it vouches for, once that row has changed again. A fill that broke off would then say `complete`. Spans therefore come only on a last page.
- A store that pruned an hour which it lacked in part marked a gap for good, and its healthy twin copied that. A twin now takes such a gap only for time that it does not cover itself.

## Sums

Adding each change to the sums would keep them current, and make the running hour as quick as any other. We compute them from the rows instead, because pruning then needs no special state.
A pruned hour's sums become a note, and the hour counts the note or its rows, whichever is further on. So a row that comes again after pruning is never billed twice, and a twin's frozen sums can be taken at any time.

At first an hour had one frozen sum. A verdict that came after the pruning was then listed as billed, while the sum kept its order `unconfirmed`. Leaving such rows in their table would make each round of upkeep visit them again,
and a twin's note could leave out a row that this store had pruned. So the note itself has the sums of each unsettled order apart, and the same rule of whichever is further on holds for each. The limit of 1,000 bounds the note.

The price is that a question computes the running hour anew. With 800,000 orders in it, that took 2.1 to 2.3 s on SQLite and 3.5 to 5.3 s on PostgreSQL. The metro has 1.8 million by the end of an hour.
Questions do not save what they compute. They would need the writers' lock, and a span could slip in between the saving and the reading.

A link's hour or day is one compressed value. A prototype with a row for each flow took 0.7 s for a month from daily sums, and 16 s from hourly ones.

## Pruning

Counting later days needs no clock, but 35 wrong days from one node would prune every good one, and a day in 1970 would go at once. Age alone trusts the recorder's clock.
A day now goes only when both agree: enough later days exist, and the store has had it for long enough.

## Damage

We first relied on SQLite's `quick_check`. That sees broken structures, but not a flipped bit in a value, which would change a bill and then be joined into the twin.
Each row now has a CRC, and so have the tables' definitions, as flipping bits showed that a renamed column passes every check of SQLite's.
Of 60,000 single flips in a small store, each was then found or changed no answer, and none put a wrong row into the twin.
Sums are computed in SQL, which cannot compute that checksum. At first we accepted that until the daily check. But of 1,500 flipped bits in a file of 60 rows with no stored sum, 230 gave a wrong bill, and 8 an exception.
Reading the rows in Python would about treble the cost of a running hour. So each row also has a *seal*: a CRC of the columns that it is grouped by, plus the columns that are added up. SQL adds the seals with the figures,
and Python checks one CRC for each group. Summing 100,000 rows took 0.23 s in place of 0.18 s, in one run each.

No checksum of a row shows that a row is missing. We first read the rows on either side of a scan, and one flip in 1,500 still gave a wrong bill. Flips in the pages' headers do that far more often, as they change a count of cells or a pointer.
Each index now has a *mirror*, with the same columns and the row's checksum. A question compares the count and the sum of the checksums in both, for the range that it has read.

| Of 8,000 flips, half of them in headers | Before | With mirrors, of 23,000 |
|---|---|---|
| A wrong bill | 70 | 0 |
| A wrong bill after some orders came again | 144 | 0 |
| Rows missing from the twin's feed | 1,143 | 0 |
| Rows missing from a whole list | 482 | 0 |
| A wrong list of recent failures; now only the damaged row can be missing | 75 | 26 |

A row then takes 720 bytes in place of 480, a recorder stores 13,100 orders a second in place of 15,600, and two twins take 0.19 cores in place of 0.16, side by side in one run each.
A checksum for each page would cost less, but needs a file system layer that Python's `sqlite3` cannot load, and SQLite's log would stay unguarded. Counts for each link's hour would be smaller too, but guard neither the feed nor a search by name.
SQLite's planner at first answered some questions through a mirror, where it skips an entry whose row it cannot find. A mirror is therefore a partial index with a condition that only the comparison states.

## Speed

`python -m benchmarks.records DIR` ran on three cores of a 32-core machine whose load was 15 to 45, so runs differ by up to 40%. PostgreSQL's server shared those cores. Sockets and TLS are left out.

| Step | SQLite, orders/s | PostgreSQL, orders/s | Two twins at 500 orders/s, cores |
|---|---|---|---|
| The first version | 5,400 | 9,600 with two recorders | 0.26 |
| Make rows as batches arrive, skip recent plain repeats, and collect garbage as other parts do | 13,600 | 13,700 with two | 0.185 |
| Join rows before taking the lock, and remember notes between commits | | 16,200 with two, 18,400 with three | 0.17 |
| Collect garbage after 200,000 allocations, not 5,000 | 12,100 and 17,100 | 18,100 to 18,400 in four runs with three, and 23,000 in one | 0.16 and 0.185 |
| The target | 10,000 | 20,000 | 0.1 |

A month's totals for 14,400 flows took 0.6 to 0.8 s on SQLite and 0.8 to 1.4 s on PostgreSQL, against a target of 2 s. The benchmark makes up that month's daily sums.

- Half of the first version's time was the garbage collector's, which scanned the queued records again and again. We had expected SQL to be the cost.
- PostgreSQL misses its target on those three cores. Three recorders took 100 µs of CPU for an order, beside the server's, and held the writers' lock for about 40 µs. So more cores can give at most about 25,000 orders a second.
  Skipping the second look-up of rows that another recorder had just stored gained nothing that we could measure (18,500), and was left out.
- The twins miss their target, which was estimated for one store from the cost of large batches. At 500 orders a second nothing is large: each order has its own page, span and hold total.
  Side by side, following the twin each minute instead of every 10 s saved 0.02 cores, and the rarer collections 0.01. The two also write 13 MB a second, at a page for each order and each note.
- A row takes 390 bytes with its index, where the prototype's took 151. The prototype had no feed, no IDs, no checksums and a table of terms.

## Why more recorders were slower

On an idle machine of 32 cores, three recorders stored 19,763 orders a second in PostgreSQL and six only 16,977, with under two cores busy. Writers hold one lock from their first change to their commit, so that the feed's numbers
are in the order of the commits. That lock was held for 90% of a run, so the rate is the inverse of the time for which an order holds it.

A recorder joins its rows in a draft before its turn. But each order comes from both ends, mostly to two recorders at once, and the second then looked the row up and joined it again *within* its turn.
More recorders make a longer queue, and so more drafts are overtaken. Leaving those repeats out had gained nothing above, probably because three cores were the limit then.

The table adds one change in each row. Its first figures are from six drafts of 30,000 orders in all, which one process wrote in turn: the median of three runs, in each of two rounds.
The last are from one run each of the benchmark, with six recorders and 240,000 orders on six cores. The machine's load was 30 to 55, so steps of under 20% are within the noise.

| Change | µs in the lock for an order | Orders a second |
|---|---|---|
| None | 38 and 48 | 14,300 |
| Leave out a plain row that another recorder has just stored, without a look-up | 32 and 42 | 13,300 |
| Seal rows in the draft | 31 and 43 | 17,100 |
| Copy new rows straight into their table, and not through a temporary one | 35 and 33 | 16,000 |
| Read only the draft's own links among the others' changes, which else grow with the queue | 29 and 26 | 22,300 |

| With 400,000 orders on six cores, alternately, at a load of 9 to 30 | Before | After |
|---|---|---|
| Three recorders, orders a second | 17,500 and 16,400 | 22,300 and 22,500 |
| Their µs in the lock for an order | 51 and 55 | 33 and 33 |
| Six recorders, orders a second | 12,500 | 20,000, and 22,200 in a later run |
| Their µs in the lock for an order | 72 | 41 and 39 |

**The rate still does not grow past three recorders.** Of the 39 µs, 15 go to copying the new rows into the table and its indexes, 10 to finding what has been overtaken, 5 to numbering and counting in Python, and 9 to notes, changed rows and the commit.
So one lock cannot give more than about 65,000 orders a second, even if only the copy were left in it.

To go further, rows must be written outside the lock, which we have not tried. A lock for each link would not help, as any two recorders' batches share some link.
Writers would have to lock single names, and reserve their numbers in a short turn. The feed would then stop before the oldest number that is not committed, and a span would have to wait for the rows that it vouches for.

## The finished store

On three busy cores, `python -m benchmarks.records DIR` gave these figures, without the cost of sockets. An order takes about 720 bytes of a file, so 500 orders a second fill 31 GB a day.

| | SQLite | PostgreSQL, whose server shares the cores |
|---|---|---|
| Orders a second | 12,000 to 17,000 | 20,600 to 29,000 with three recorders, in three runs of 400,000 orders on an idle machine of 32 cores. More recorders add nothing, as they take turns to write |
| A past month's totals for 14,400 pairs of applications | 0.6 to 0.8 s | 0.8 to 1.4 s |
| A running hour of 800,000 orders adds | 2.1 to 2.3 s | 3.5 to 5.3 s |
| Two twins at 500 orders a second | 0.19 cores, and 15 MB of writes a second | |

On an idle machine of 32 cores, the two recorders take [about 2.5% of the metro's CPU](figures-with-tickets.md), sockets included.
