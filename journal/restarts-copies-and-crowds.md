# Restarts, copies and crowds

Three ordinary events stopped a node's orders for far longer than they had to. All figures are single runs on a shared virtual machine with other work on it, so only the large ratios count.

## A start with a large archive

**The problem.** A start read and summed every archive file, and put each name into its bucket in a Python loop. `python -m benchmarks.archive_cost DIR 1000000` took 1.04 s to open the ledger.

| Option | Verdict |
|---|---|
| Serve at once, and load the names meanwhile. | Not built. Every order with an ID of its own must ask the index, so it would wait just as long. |
| Search the unmerged listings until the index is ready. | Not built. That is 12 MB to scan for each new ID. |
| Keep each listing sorted into buckets, and merge a bucket at its first use. | Not built. It changes the listings, and adds a state to every look-up. |
| **Check only the newest 8 MB at the start, and sort the names in C.** | Chosen: 0.087 s. The two were not timed apart. |

The running node checks one older file in each housekeeping turn. That is safe because every read checks its own entry, and damage that is found later takes the path that damage to a running node always took.
What is lost is time: damage to an old file is mended up to 2 s for each file later. A start still looks at every file's size.

## Copying an archive

**The problem.** An emptied hub of 8 links paused for 1 or 2 ms between parts, which each cost 3 ms of CPU with their checkpoints. Its orders waited for 53 ms at the median, where 5 ms is usual, and on slower machines most were refused for `cpu`.

| Rule | Orders archived | The copy | Fulfilled | Wait, p50 and p99 |
|---|---|---|---|---|
| A fixed pause | 300,000 | 26 s | 1,105 of 1,112 | 53 and 305 ms |
| A quarter of a core, while an order is open | 200,000 | 24 s | all 1,332 | 35 and 72 ms |
| A quarter of a core, for 5 s after an order | 200,000 | 86 s | 5,696 of 5,701 | 12 and 60 ms |

My wrong guess was the second row: an order is open for only milliseconds, so the node nearly always took itself for idle.
The share is now 0.3, below which the limiter blames no lateness on a node. It is of the node's whole CPU time, so it covers the checkpoints, and the pause has an upper bound so that a busy node still finishes.

## Thousands of idle clients

**The problem.** When a spell of late timers ended, the node pinged every connection of every application that seemed slow, all in one turn. That made the next spell. With 3,000 clients on two cores and on one, the node then fell silent for 98 and 148 ms.
Each wake-up for a repeated ping also scanned all connections.

Pings that can wait now leave 1 ms apart, from a heap. An application whose order was refused for being slow has its eight most recent connections pinged at once. The same runs then gave 3 and 8 ms.

The silences of 50 ms that were left came once a minute, from the full garbage collection. It now takes at most a ten-thousandth of the time. Closing 3,000 connections at once still stalls a node for 50 to 120 ms.
