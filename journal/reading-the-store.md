# Reading the record store

An operator could not list last week's orders. A standing order that served 10 of 60 periods showed as `fulfilled`, and a restart erased all refusals. The store has the facts. This file is about how people and programs get them.

All figures are from three cores of a 32-core EPYC at a load average of 16 to 28. The large store had 1,200 links and 1,008,000 made-up orders over a week, 200,000 of them in the running hour.

## Applications' questions must not delay orders

A node decodes each page and writes it as JSON, in its own turn. Each first page also has the store hurry the node's links. One application ordered single pairs, 600 for each figure, while 16 others asked for pages of 200 rows as fast as they were let. All processes shared the three cores. Runs with and without the flood took turns.

| Limit | Pages a second | Median wait, ms | p99, ms |
|---|---|---|---|
| No flood | 0 | 4.5 to 5.4 | 7.5 to 15.4 |
| Ten a second for each application | 90 to 108 | 7.5 to 10.7 | 16 to 23 |
| Ten a second for the node | 10 to 11 | 5.0 to 5.1 | 12.3 to 15.5 |

The first limit seemed ample, and doubled the wait. A smaller number of places would have let a few applications shut the others out, and a queue needs a timer. Now an application waits 0.1 s after each answer for each application that is asking. That bounds the sum, shares it evenly, and is one multiplication.
The price is that a lone application reads at most 2,000 rows a second. Bulk exports are the operator's.

The node first asked only one store, so a paused recorder cost every question 30 s and then failed it. It now tries the twin after 10 s, and stays with whichever answered.

## Lists and feeds

- **"The latest 50" was given up.** Rows are keyed by hour and link, so the true latest needs the whole running hour, which is 1.8 million rows on the metro. A table takes its rows from the latest hours instead, link by link, in 0.6 s.
- **Each line of a feed has a cursor.** The store has one only for each page. So every line but a page's last carries the page's starting cursor. A reader that dies at any line repeats some rows, and misses none.
- **A page of the feed sorted 200,000 changes to give 5,000.** A filtered feed from the start had not ended after 60 s. With pages of 5,000 changes it takes 18 s, and an unfiltered one 47 s.

## Service levels

The store sums by whole hours, so "the last hour" is the previous one and the running one, and the page names its start.

Counters would suit Prometheus best. But totals from the store fall when sums are pruned or an outcome changes, and Prometheus takes each fall for a reset. So the metrics are gauges over the last day, beside the nodes' live counters.

One application's week took 5 s while the store read every link. `NODE/APP` can have orders only on that node's links, and with that filter it takes 0.07 s. A bare name still takes 5 s.

## What the nodes still keep

The plan was to delete the nodes' own lists of refusals. They stay, because `inspect` documents them, the dashboard polls them each second, and they are all that there is while no store answers. Only the command's own gathering went.

`explain` first asked the store without hurrying it. Straight after a restart it then said `unknown`, as the refusal had been sent and not yet committed.

## The recorders' states

- A recorder that lacked a node was at first `behind` at once. It learns of a death before the monitor does, and redials after the monitor, so every restart blamed it. A node now counts from the age of 30 s.
- Lateness goes by the median link, as a link's times are its lead's, and one wrong clock must not raise an alert.
- No recorder changes the health. Scripts restart nodes by the exit status of `status`, and no order waits for a store.

## Broken promises

The page and the alert each derived broken promises from all failures. A paused node reads orders after their deadline and counts them as failed, although it never admitted them. The node now counts `broken` itself, where it knows that the order was admitted.

## How long a question takes

These times are for an SQLite store of 1,200 links with a million orders in a week, a fifth of them in the running hour, on three cores of a busy AMD EPYC. On a small store each command takes about 0.45 s.

| Question | Time |
|---|---|
| `orders`, or the same for one link or one `NODE/APP` | 0.6 to 0.8 s |
| `orders --json` or `--csv` of every row, or a feed from the start | 30 to 55 s |
| `levels` of one link or one `NODE/APP` | 0.5 to 0.6 s, or under 0.1 s on the dashboard |
| `levels --last week` of all 2,400 applications | 5.5 s |
| `refusals` | 3 s |
