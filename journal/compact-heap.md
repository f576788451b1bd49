# A compact heap in huge pages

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
