# Writers on CPUs of their own

**The problem.** On a real disk `tidewater --load 10` served a fifth less than with its folders in memory, and its applications ran 30 to 55 ms late at p99, although they sync nothing.
[The last attempt](busy-disk.md) had kept each node to four CPUs, and had not found out why the load was uneven.

**The nodes' writers now run on the CPU that the disk interrupts and its neighbours, one CPU in sixteen, and the nodes run on all others.** That replaces the four CPUs for each node, and the CPUs that were left free.

## What a sync does to the machine

We traced the scheduler and the block layer for a second, on 16 CPUs with 200 nodes, on ext4 with no journal.

| In that second | Count |
|---|---|
| Syncs | 3,473 |
| Writes of the log: one page, two, and more | 2,681; 785; 60 |
| Writes of the log's inode, for its time of change | 3,388 |
| Flushes asked for, which the kernel also counts as writes | 3,473 |
| Wake-ups of writers | 14,157 |
| Of those, onto a CPU that was running a node, while another was idle | 5,519 |
| Other processes' writes | 1 |

So the eight block writes of an order are under three syncs of three requests each. The archive, the simulator, the generators and the recorders add next to nothing.
A sync takes its writer 175 µs of CPU time, in four runs. The disk's interrupt begins three of them.

The kernel prefers to wake a thread on its waker's CPU, or the next idle one, if the thread may run on the waker's. That would explain all that we have seen: the disk's CPU draws the writers, they draw their nodes, and those draw the applications.
The CPUs next to the disk's were the busiest, and confining the writers helped fully only once the nodes could not follow them. The kernel's own workers and its soft interrupts took a tenth of a core, and are not the cause.

## The options

We changed six things at random every 2 s, in six replays on 32 quiet cores, and fitted the 108 windows. The pace learnt in 0.7 s in place of 2.5. The commit "Try CPUs for the writers, limits of lateness and cheaper syncs within one replay" has the script.
The first row is the fit's base. The others are differences from it, with standard errors of 40 orders a second and 0.09 points.

| | Orders a second | Failed, % |
|---|---|---|
| Writers on the disk's CPU, nodes on all others, and a limit of lateness of 0.7 ms | 2,485 | 0.73 |
| **Writers on two CPUs** | −18 | −0.20 |
| Writers on four, which the nodes keep off | −152 | −0.04 |
| Each node on four CPUs | −6 | +0.08 |
| Each node on one, with even loads | −104 | −0.09 |
| Three more CPUs free of nodes | −29 | −0.09 |
| **Stations and applications may use the writers' second CPU** | +53 | +0.10 |
| A limit of lateness of 1.1 ms | +59 | +0.24 |
| Of 1.6 ms | +104 | +0.89 |
| Syncs that do not write the inode | +56 | +0.02 |
| No syncs at all | +214 | −0.01 |
