# The hand-over's path, and a station's wake-ups

## The problem

The time from a pair's attempt until both applications have it comes out of the pair's life. Its median was about 0.55 ms on a quiet machine, and `fleeting` and `uneven` lose their orders to it.
We stamped each step inside real processes, by wrapping its function, and joined the stamps by the pair's attempt time.

These are medians for the end that got its pairs first, on two links of `fleeting` and two cores of a busy virtual machine. The stamps add a little to each step.

| Step | µs | Its floor |
|---|---|---|
| The fibre | 29 to 93 | It is physics. |
| From the herald's time until the station sends it | 3 | 0. The [head start](lazy-simulator.md#a-heralds-lateness) hides the timer, the truth and the saved state. |
| Until the node has read the datagram | 112 | 99, for a C program that has slept for 10 ms |
| The node opens the herald, and holds its pairs | 94 | |
| The node words the line | 54 | |
| Until the client has read the line | 99 | 100 in C, and 92 on a Unix socket |
| The library delivers the pairs | 68 | |

So both hops are at their floor, and about 0.2 ms is Python. That code is slow because it is cold. A piece of Python that takes 17 µs in a loop took 174 after a sleep of 2 ms, and 250 after 20 ms.
We had hoped that a node could poll while short-lived pairs are due. But after polling for as long, the same code took 149 and 247 µs, so we did not build that.

## What was kept

- **A grant's last pairs leave while their herald is being read.** Before, the node first took all other input of that wake-up, and might judge an order. Earlier pairs still wait for that, so that a backlog of heralds shares one write. A hub's workers must route their lines, and do not do this.
- **The loop reads its datagrams before any client.**
- **In any other turn, datagrams leave before lines.** Half of the metro's orders find their pairs ready, and their arms waited for the line that acknowledges them.

Together, these took the hand-over's median to 0.84 and 0.81 of the control's, on `tidewater --scale 0.08` side by side, in two runs in which the checkouts swapped places. The nodes' CPU was 1.00 and 0.98, and the p99 was lost in the noise.
We did not measure the three apart. The last one counts twice for an order whose pairs are ready: its pairs come one write sooner, and its acknowledgement, from which the hand-over is timed, one send later.

**The truth and the saved state stay in front of a herald.** They delay only a herald that answers an arm, by about 0.1 ms. After a kill between the send and the save, applications would hold pairs that the simulator does not know.

## The tail

With those changes we traced all of `fleeting` on 32 quiet cores. These are µs at the end that got its pairs last, in one run of 2,227 sets.

| Step | p50 | p90 | p99 | p99 with a CPU for each process |
|---|---|---|---|---|
| From the herald's time until the station sends it | 2 | 68 | 278 | 222 |
| Until the node has read the datagram | 108 | 218 | 815 | 675 |
| The node opens the herald, and holds its pairs | 71 | 110 | 163 | 163 |
| The node words the line | 38 | 55 | 106 | 94 |
| Until the client wakes | 76 | 155 | 907 | 280 |
| It reads the line | 12 | 24 | 48 | 50 |
| The library delivers the pairs | 27 | 49 | 91 | 82 |
| In all, from the attempt | 435 | 661 | 1,565 | 1,065 |

Much of the tail was an idle process that waited for a CPU. What is left is mostly a node that is in the middle of a turn, as 7% of the heralds find it. Judging an order is the longest such turn.

| Option | Result | Verdict |
|---|---|---|
| [Each process has a CPU of its own.](cpu-affinity.md#a-machine-with-a-cpu-for-each-part) | `fleeting` gained 2 points, and `uneven` 0.015. | It is kept. |
| The node and the station yield the CPU after they have sent. | On every other herald of one run, the node's yield saved 30 µs of the median. Whole runs gained no orders. | It was not committed. |
| The head start shrinks eight times more slowly. | The station's p90 fell from 70 to 15 µs, for 3 to 7% of its CPU. We saw no sure gain in orders. | It was not committed. |
| A node with an armed grant never blocks on a sync. | We saw no change. Under 0.4% of the heralds met such a sync. | It was not committed. |

## A station's CPU

One process with 150 of the metro's links woke 10 times an order, for 267 µs each time. It spent 51% in the interpreter and 25% in the kernel. On two cores it also wakes between two datagrams of one node.

| What a wake-up did | µs | Share |
|---|---|---|
| A herald on its timer, with the wait for its time | 500 | 21% |
| A release, with or without an acknowledgement | 108 to 135 | 15% |
| An arm that binds nothing | 158 | 10% |
| An arm and its herald | 351 | 8% |
| An acknowledgement or a copy | 52 | 6% |
| A device's new rule | 129 | 4% |
| Reading the rates | 177 | 4% |
| Test pairs, measured batches, `Keep`, repeats and mixtures of the above | | 32% |

Each of these ran twice beside its control. The figures are the stations' CPU over the control's, and 3% is noise.

| Change | CPU | Verdict |
|---|---|---|
| A bare acknowledgement starts no turn of its link. | 1.00, 0.98 | It is kept, as it only leaves work out, and all 480 traces that we compared stayed the same. |
| The station's code is in the [compact heap](compact-heap.md), and the allocator prefetches its next block. | 1.01, 0.98 | The service took 4% more memory. |
| All of a station's memory is in huge pages. | 0.99, 1.01 | The service took 3% more memory. |

The last two were a few lines each, and were not committed. We had expected from them the tenth that nodes gained.

No function of a station has over 5% of its own, apart from the loop and the socket, so C has no hot spot to take. A second socket that releases do not wake was priced again, at about a tenth of a station.
An acknowledgement that did not wake the process would leave its timer to do so, which takes back much of the gain.
