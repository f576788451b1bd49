# Placing nodes on hosts

**Problem.** A link's history is on the disks of its two ends. `init --hosts` dealt the nodes out in the order of their
names, so one host had both ends of about one link in every *k* on *k* hosts. Losing that host lost those links' acknowledged
orders. Later edits were worse, as they put each new node beside its neighbour.

**Options.** Keeping neighbours apart is graph colouring. The table counts the exposed links of `tidewater`, which has 400 nodes
and 1,200 links.

| Hosts | Dealt out in turn | Greedy, most constrained first | Greedy, then local search |
|---|---|---|---|
| 2 | 417 | 369 | 289 |
| 3 | 276 | 84 | 41 |
| 4 | 222 | 0 | 0 |
| 8 | 116 | 0 | 0 |
| 16 | 61 | 0 | 0 |

Greedy colouring is enough for the metro on four hosts or more. It is not enough for a promise to part neighbours wherever
the hosts allow it. Each row below is 100 random networks that were built to fit their hosts, and counts those that were left with
an exposed link.

| Nodes | Hosts | Links a node | Greedy | Search, 5% random steps, 5,000 steps or more | 10%, 50,000 | 25%, 50,000 |
|---|---|---|---|---|---|---|
| 8 | 3 | 4 | 2 | 0 | 0 | 0 |
| 30 | 3 | 4 | 36 | 2 | 0 | 0 |
| 100 | 3 | 4 | 50 | 13 | 0 | 0 |
| 300 | 3 | 4 | 72 | 21 | 2 | 13 |
| 60 | 4 | 7 | 64 | 2 | 0 | 0 |

**Choice.** Greedy colouring, then a seeded search with 10% random steps, then a pass that moves nodes to emptier hosts.
The search runs only while a link is exposed, and takes half a second at most on the metro. The hosts of the metro differ by one
node at most.

- Colouring is NP-complete, so the search can miss a placement that exists, as in 2 of the 100 hardest networks. The commands
  name whatever stays exposed. On two hosts the greedy pass is exact for any network that can be parted.
- Parting comes before balance. A hub with 100 leaves on two hosts has one host to itself.
- An edit never moves a running node to part a new link's ends. A move costs its clients their address, so the operator decides.
- A network on one loopback address gets no warning, or every tutorial would begin with one.
