# A compact heap in huge pages

*This heap [has been removed](soak.md#with-and-without-the-compact-heap-and-shared-pages). Commit 159bfc74 has it.*

## The problem

A node's core takes about twice as long after a sleep as in a loop. Most of a cold profile is the interpreter's main function, waiting for memory.
Python spreads the code and objects of one turn over a heap of 27 MB, and on a virtual machine each miss of the TLB walks two sets of cold page tables.
[A lean turn](lean-turn.md#how-we-measured) says how the ratios were measured.

## Options

| Variant | CPU | A node's memory |
|---|---|---|
| Python's own heap | 1 | 10 MB |
| All of it in huge pages | about 0.85 on the metro, in a noisy run | 25 MB |
| The interpreter's and the cipher's machine code in huge pages | 1.00 on the metro | 10 MB |
| A compact heap for code and objects, in small pages | 0.92 cold | |
| That in two huge pages, with strings left outside (8d9fec51) | 0.88 cold; 0.93 on the metro | 11 MB, and 12 once the code had outgrown them |
| **That in three huge pages, with the strings** | **0.83 cold**; 0.90 on the metro | 12.3 MB |
| The compact heap, and all else in huge pages too | 0.84 cold | |

So three pages get all that huge pages can give. To our surprise, half of the gain needs none: it comes from keeping blocks in the order in which they were made.
A function then lies beside its code and constants, and a link's parts beside each other, where Python's allocator sorts them by size.

Slots for the 15 classes with the most attributes gave another 0.965 cold, and slots for all classes no more. `End` and `ClientConnection` have over 30
attributes, which Python keeps in a dictionary. `Slotted` derives the slots from a class's methods, so no list of names must be kept up.

## What it costs

- **The metro takes about 5 GB, and misses its target of 4.** It would take about 4.2 without the heap. Both are scaled up from 40 nodes. We chose the CPU, which also shortens every hand-over.
- A node still grows slowly. Twelve nodes under load gained 6 kB a minute each in minutes 10 to 20, about as [before](soak.md). We ran no longer soak.
- Freed blocks are never joined or given back. The heap ends at 16 MB, and Python's allocator takes whatever does not fit.
- A node's first huge pages need Linux 6.1. On an older kernel it still has the compact heap.
- `sys.getallocatedblocks` does not count what is in it.

## Where the other 6 MB are

They are about 1,400 pages that a node shared with its parent until it started. Traps on page faults showed no main cause: logging takes 190 pages, reading the files 240,
and opening the disk 170. Nearly all were copied only because a reference count changed. Five seconds later, 570 were the same as the parent's again, and 450 differed in one or two words.

The commit "Try sharing pages again that a node's start has left unchanged" moves the parent's pools to a file in memory, and has each node drop its equal copies.
We expected 2 MB a node and got 0.9, presumably as later work copies many of them again. That is too little for changing the mappings under Python's allocator, so the next commit removes it.

## A second look at memory

The whole metro took 5.5 GB. A node had 6.3 MB in the compact heap and 6.4 outside it, and would need 9.1 in all for 4 GB. **Nothing that we tried then got there.** [A later attempt](shared-pages.md) saved a third.

| A node's private memory outside the compact heap | MB |
|---|---|
| Just after the fork | 1.5 |
| With its log and its locks | 2.8 |
| With its files read | 4.2 |
| Once it has started | 5.1 |
| After some seconds of orders | 5.6 |

| Experiment, not committed | A node's saving, MB |
|---|---|
| No huge pages | 0.7. A node writes to over four fifths of the heap's pages anyway, as each has some function that it runs. So huge pages only for busy nodes would gain little. |
| The holes that importing leaves are not filled. | 0.1 more |
| All modules in the compact heap, in small pages | -0.1 |
| Line tables and docstrings outside the heap | None. The heap shrank by 0.2 to 0.7, and as much more was copied outside it. |
| Those in a region of their own, with each function copied from there to the heap | -1.0. The heap shrank by only 0.2, and more was copied elsewhere. |
| All of the parent's memory in a file, and unchanged pages shared again 1.5 s after the start | 1.4, or 2.3 without huge pages. It changes mappings under `malloc` too. |

A node now gives back what `malloc` has free as soon as it has started, which saves up to 0.2 MB. A further huge page is taken only when it is three quarters full.

New features then took the code to 6.2 MB, so a node's own objects lay beyond its three huge pages. Leaving about 35 seldom-run modules outside brought that to 5.0, and saved 2% of the metro's memory.
Its effect on CPU is unclear. In five noisy runs side by side the nodes took 0.86 to 1.03, but so did the applications. `cold_turns`, whose heap also holds a simulator, gave 1.02 to 1.04.

## Prefetching

If a turn waits for memory, then reading that memory ahead should shorten it. We timed the cores of two virtual nodes, with parts of their memory flushed from every cache before each turn.

| Flushed | µs for a set |
|---|---|
| Nothing | 1,070 |
| The compact heap | 1,730 |
| All other private memory | 1,720 |
| The machine code | 1,650 |
| All three | 2,410 |
| All three, and the compact heap then read again | 1,750 |

So the heap is only a third of the waiting. On real nodes, reading all of it before a turn made that turn at most 7% shorter, and took 285 µs. A list of each turn's own lines could gain about 5%, so we did not build one.
