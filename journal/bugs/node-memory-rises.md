# Open: a node's memory rises in the soak

**Found by.** The soak (soak.md).

**How it showed.** `tidewater --scale 0.02 --load 3` with `--retention 20` rose by 152, 103 and 51 kB a node a minute, in
the thirds of 12 minutes. The limit is 1. That run was short of CPU, and fulfilled about a quarter of its orders.

**Cause.** Tables that are bounded by their length alone take long to fill: above all the policy's caches, by soak.md.
`benchmarks.growth` shows three more: a receiver's `Failures` (1,024), `FailedOrders` (4,096), and the blocks of a
link's fidelity evidence. In 1.3 virtual hours and 5,493 orders nothing else grew, by order, client or connection.

A real leak turned up beside it. A node kept rows for each application that it had ever had, about 1.5 kB each.

**Fix.** Only of that leak. A reload drops the lags of removed applications, counts at zero are dropped, and so are empty
tables of refusals. A link still keeps the lag of each removed application until its peer's next session.

**Cost.** A call for each order. That took one kind to 45,013 bytecodes, so its budget rose from 45,000 to 45,100.

**Test.** tests/virtual/test_removed_applications.py. checks/open_bugs/node-memory-rises.py shows the rise.

## The second attempt

A census of real nodes and stations, minute by minute, found three fillers. All are mended, and test_growth.py no longer exempts them.

| Table | Took | Now |
|---|---|---|
| The policy's caches | up to about 1 MB a node | emptied each minute |
| `Grants.withdrawn`, with whole orders | 5 kB a minute | forgotten after 4 to 6 s |
| A station's counts of grants and streams | 2 kB a minute for each link | packed, 16 bytes each |

`tidewater --scale 0.06 --seconds 2700` with `--retention 60` then ran on one core, with its own copies of the libraries.
It was short of CPU, and fulfilled about 30% of its orders.

| kB a node a minute, in each third | |
|---|---|
| Nodes' memory | 18.49, 5.97, **2.81** |
| Stations' memory | 5.76, 1.49, **1.17** |
| Nodes' disks | 3.30, -0.09, 0.01 |

**It still fails.** The nodes' anonymous memory rose by 7.4, 4.0 and 2.8 kB a minute in the tens of minutes from the 10th, and by 1.1 in the
last five. Around minute 20, three quarters of the rise was in anonymous mappings, where pymalloc's arenas are, and two fifths was
pages shared since the fork. That fits the high-water mark of soak.md, but no run was long enough to see it stop.

Emptying the caches every 10 s saved 0.3 MB a node, and left the slope as it was. Looking for the caches in each node
copied 1 MB of shared pages, so that is now done before the fork; the long run predates that. The cost is about 0.3 MB a
node, and a new plan for the first orders of each minute.
