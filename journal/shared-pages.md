# Sharing a node's pages again

*This [has been removed](soak.md#with-and-without-the-compact-heap-and-shared-pages). Commit 159bfc74 has it.*

## The problem

The metro took 5.5 GB, and its target is 4. [An earlier look](compact-heap.md#a-second-look-at-memory) had found no single change that gets there. Several together do, for a short run.

We compared each private page of a running node with its parent's, and named the object behind each word that differed. A node had 12.0 MB of its own, of which 5.7 were its compact heap.

| The node's other pages | MB |
|---|---|
| They equalled the parent's. A reference count had risen and fallen again. | 2.5 |
| They differed in up to 16 words. A third of that was the counters in code that had run only at the start, and a quarter was names that the method cache held. | 2.9 |
| They had real contents of their own. | 0.7 |

## What each change gains

The figures are a node's mean private memory after about 10 s of `tidewater --scale 0.1`, on CPython 3.11, in one run each. Each row adds to the one before. Repeated runs differed by about 50 kB.

| Change | kB | Gain |
|---|---|---|
| Before | 11,980 | |
| The parent keeps its memory in a file, and a node drops its equal copies as soon as it has started. | 10,670 | 1,310 |
| It drops them later, when its links serve. | 9,980 | 690 |
| Line tables, qualified names and prose stay outside the compact heap. | 9,380 | 600 |
| Functions' annotations are dropped, the method cache is emptied first, and the loop and the log are made in the heap. | 9,220 | 160 |
| The names that turns use are made in the heap beforehand. | 9,180 | within the noise |
| A scout finds the code that a start runs, and the parent gathers it in the heap. | 8,500 | 680 |
| The parent fills all of its allocators' holes, and not a fixed amount. A further huge page must be seven eighths full. | 8,320 | 180, and more on the whole metro, whose file leaves more holes |

Stations no longer read the unused parts of their simulators' files, which saves 65 MB on the metro. On Python 3.14 each function's annotations are a function too, and a node's code fell from 7.3 MB to 4.9.

## Winning back the CPU

That version (e9fa53bb) took 3 to 5% more of the nodes' CPU. A node's own objects now lay beyond two huge pages, and too few nodes filled a third. Each figure is the mean of three to five runs of 20 s side by side, on three busy cores. Single runs differed by up to 10%.

| Variant | Nodes' CPU, against that version | Memory of about 30 nodes |
|---|---|---|
| No huge pages, and the heap's pages shared again too | 1.11 | 0.94 |
| Always a third huge page | 0.95 | 1.05 |
| The heap's first 1.1 MB in small pages, so that its end is in huge ones | 1.005 | 0.99 |
| That, and the allocator prefetches its next block | 1.02 | 0.99 |

So huge pages matter, and it does not help to leave out an arbitrary part. The part in small pages must be the one that orders do not use.

The launcher now traces its rehearsal. Only the code that orders ran goes in the heap. The start's code and the rest go in an *annex* of small pages, which a node can share again. Classes' tables move out too.
The heap has 3.6 MB at the fork, where it had 4.7, so most of a node's own objects fit in two huge pages. A node has about 8.1 MB of its own.
Against the code before any of this, four runs of 40 nodes gave **0.996 of the CPU** (0.97 to 1.01), 1.00 of the hand-over's median and 0.91 of its p99.

Two guesses were wrong. Python's own allocator made a poor annex, as it sorts blocks by size, and a node took 0.4 MB more. And `code.replace` leaves a cached copy of the bytecode on the *old* object, which wasted 0.55 MB of the heap until we made that copy beforehand.

The whole metro, at 0.4 of its load for 39 s, then took 4.01 GB. Three small changes together took that to **3.83 GB**. The parent replaces msgspec's cached keys, which lay all over its copy of the network file.
It empties the method cache just before it fills the file. And a node drops its copies once more at its first collection.

## The result

These runs of `tidewater` lasted 20 s, and took turns on a machine of 32 cores, with seeds 81201 to 81203. The second commit also has other changes. The host withheld 5 s during its second run, and at most 1 s in the others.

| | 285b9423 | 4de893c3 |
|---|---|---|
| Memory, GB | 5.60, 5.63, 5.59 | **3.80, 3.81, 3.81** |
| Nodes' cores | 2.86, 2.68, 2.77 | 2.84, 3.04, 2.79 |
| Stations' cores | 0.67, 0.65, 0.67 | 0.71, 0.78, 0.71 |
| Hand-over p50, ms | 0.58, 0.56, 0.59 | 0.58, 0.63, 0.57 |
| Hand-over p99, ms | 4.66, 2.03, 2.17 | 2.11, 2.56, 2.07 |

We do not know why the stations took 6% more. Side by side, the changes up to the annex had left them at 1.00.

**The target holds only for short runs.** Sixteen nodes had 8.5 MB each in their first minute, 9.2 in the second and 9.7 in the eleventh. Two thirds of that rise are further pages that they copy. The metro would so take about 4.3 GB after ten minutes.

## Why it is safe

We had rejected the file before, as it changes mappings under the allocators. These are the hazards that we found.

| Hazard | What prevents it |
|---|---|
| Something writes to a page between its comparison and its drop. | Both happen in one C function, with signals blocked. Any other thread must be a side thread that sleeps without a job. |
| An allocator has since put other memory at the address. | The page is compared again after the drop, and restored if it differs. |
| An allocator expects zeros in a page that it has given back, as jemalloc does. | Nothing is shared unless the allocators are glibc's and Python's own. |
| `realloc` lengthens a mapping beyond the file's end. | The file ends in a large hole. |
| A random generator's page must be wiped at a fork. | A mapping with any unusual flag is left alone. |
| A driver's hardware writes to memory by itself. | Only nodes drop pages. |

## What it costs

- Dropping takes about 1.5 ms. A node does it when it first serves, at its first collection, and after a reload. Doing it every minute cost about 0.5% of its CPU, by a profile.
- The scout adds about 0.2 s to the start of a machine with 16 parts or more, and the traced rehearsal a little more. If the scout fails, the nodes only take more memory.
- A node that `entlink node` starts has no parent, and gains only the smaller heap.

## What we did not build

| Option | Why not |
|---|---|
| Leave the functions that the rehearsal never runs outside the heap. | A function takes 0.45 kB inside, and a page of 4 kB outside if it runs after all. That loses as soon as one in nine does. |
| Zero the warm-up counters of the start's code, so that running it writes nothing. | It writes to one version's private structures. |
| Start each node's work in a process that is thrown away. | A reload would copy the same pages. |
