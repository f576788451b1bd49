# Making every process cheaper at once

**The problem.** Two thirds of all CPU time is the interpreter, and the same Python takes 15 to 24 µs in a loop, 35 to 50 after a sleep of 0.1 ms, and 140 to 150 after 3 ms. One change below all code would be worth more than any row of a ledger.
**No design gained CPU time.** One won back 3% of the metro's memory.

## What a cold read costs

A C program followed 1,200 pointers on 300 pages after a sleep of 3 ms, on a virtual machine with nested paging. These are medians in µs.

| Before it follows them | Reading ahead | Following |
|---|---|---|
| Nothing | | 274 |
| Nothing, in huge pages | | 227 |
| It reads one line of each page. | 25 | 141 |
| It reads every line, in any order. | 28 | 7 |

So a cold line costs 120 ns and a cold page 330 more, but only about 20 ns a line when many are read at once.
An earlier prototype had gained a tenth with the instruction `prefetch`, and needed a minute to learn its lists. With 4,000 lines, that instruction left 228 µs of waiting where real loads left 32, so this processor drops many of them.
That promised a gain of a quarter or more.

## Reading ahead with real loads

The commit "Try reading ahead the cache lines that sampling finds for each step" has the code. A timer interrupts each wake-up every 10 to 30 µs, and notes the lines that its registers point to, under the type of the message in hand.
All of a machine's parts share those lists, and read them when that message next comes. A handler for SIGSEGV drops addresses that a process lacks.

Each wake-up of `tidewater --scale 0.125` drew at random how much of the lists to read. Each row has about 2,000 wake-ups of nodes and 650 of a station, on eight cores, and is good to about 3%.

| Lines that a node read | µs to read them | A node's wake-up, µs | A station's |
|---|---|---|---|
| 0 | | 269 | 177 |
| 310 | 7 | 271 | 173 |
| 807 | 18 | 267 | 175 |
| 1,978 | 37 | 281 | 184 |
| 3,878 | 64 | 278 | 199 |
| 11,982 | 168 | 376 | 240 |

**It only breaks even.** The reads save about as much as they cost, and never over 61 µs. Lists of machine code alone were read in 12 µs and saved nothing, so that is in the caches already. Lists of data alone gave 0.96 at best.
Learning cost 70% more CPU time while it lasted. Sampling misses the lines that no register points to, and most of a node's own objects. We guess that the rest is the kernel and cold branch predictors, which no read can warm. The processor's counters were not available.

## Keeping one program on one CPU

Stations run the same code at the same addresses, so we expected them to keep a CPU of their own warm for each other. One run of `tidewater --scale 0.6` on eight cores changed between these each second.

| CPUs | Nodes, cores | Stations | Applications |
|---|---|---|---|
| All may use all. | 1.62 | 0.368 | 0.367 |
| The stations share one, and the applications another. | 1.64 | 0.351 | 0.371 |
| The nodes also keep to three. | 1.59 | 0.363 | 0.360 |

At five times the load, a station that was 43% busy still took 103 µs for a release, against 91. So a busier process is no warmer.

## Memory

A node had 11.6 MB of its own. Of those, 3.5 equalled its parent's pages, 5.9 differed in up to 16 words, and 0.8 were new. We counted its page faults by function, to find work that every part repeated.
The figures are a node's mean private memory after 4.5 s of orders, in one run of 20 nodes each. Repeated runs differed by about 80 kB, and release 0.5.0 had 11,994.

| Change | kB | Kept? |
|---|---|---|
| None | 11,752 | |
| The parent has msgspec read the annotations of every type. | 11,598 | Yes |
| A part does not set the level of its log again, and compiles a pattern only if some file's name begins like it. | 11,382 | Yes |
| With both of those, on a later commit | 11,305 | |
| The parent leaves its cache of methods full, so that a node need not count references to names. | 12,159 | No. Each entry that a node replaces copies another page. |
| The 7,700 names that the code uses are made side by side, before any import. | 10,964, against 11,305 | No. For 3%, a start would have to find those names first. |

In three pairs of runs on 32 cores, the whole metro took 5,061 to 5,132 MB with these changes, and 5,214 to 5,256 without.
No function is left that causes over 2% of a node's page faults.
