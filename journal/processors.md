# A processor at each node

A stored half could only be rotated, measured or released, so nobody could swap, teleport or distil. Gates need qubits of
several links in one state. Only 8% of the metro's adjacent links share a simulator's process, so that state must cross
processes and machines, and must not touch orders, records or recovery.

A move is therefore a third action of `Operate`. It ends a half as a measurement does, so corrections, repeats, the truth
and the audit did not change. One *register*, in a process of its own, holds every node's processor qubits.

## Where the state lives

| Option | Result |
|---|---|
| In the process of one of the two links | A state would have to migrate at each swap, and a 12-qubit gate would delay that process's heralds. |
| A register for each node | A swap joins qubits of any nodes, so the registers would need a distributed transaction for each gate. |
| One register inside `station.0` | It needs no new port, but a busy processor would delay orders. |
| One register in its own process (chosen) | It is one core and one point of failure for programs, and none for orders. |

## How a half gets there

The first design had each link's simulator send the half to the register itself. The device then had to wait for the register
whenever a half was measured after its partner had moved. That needed a channel from every link, a rule to save before sending,
and a 200 ms limit on the register's silence, or waiting operations would fill the device's 32 shared places. A swap took six
hops.

Instead the device answers at once, with a sealed *parcel*, and the node passes that on with the program. A swap takes four
hops, and no link's process knows that a register exists. A parcel can hold the other end's outcome, so it is sealed under a
secret that only the two simulators have. The cost is that a parcel does not decay on its way. That is usually 0.1 ms, and a
move that takes over 1 s counts as gone.

A pair's two parcels pass through different nodes, so they can come in either order. Both name the slot of the first half to
leave, and whichever comes first creates Φ+. A parcel that finds no partner must not create a pair if that partner may have
been used. So it does only if the slot's run still goes on, and no unclaimed half with a slot as high has been dropped. No clock
reading crosses.

A test sums over every branch of chance in 200 random interleavings of corrections, rotations, moves and measurements. The
outcomes match those of the same pair left in its link to 10⁻¹². With a restart of the register among them, each interleaving
matches or is gone.

## Once or gone

Nothing is ever sent to a processor twice. Each session of the channel is a *run* with no qubits, and whatever a lost
session leaves in doubt is gone. A client's repeat is answered from the node's memory, as for `operate`.

Marking only the qubits of a forgotten program was not enough. A repeated `new` could bring back, as |0⟩, a qubit that had
since been used and lost. So an application's account also notes its forgotten programs that allocate.

## Refusing a program whole

The node checks every limit before it moves a half, but only the register knows how large a state has grown at other nodes.
At first the register checked only as it ran the program, to save each swap a round trip. It then refused when the halves had
already left their links, so a plain `measure` found them gone.

| Option | Result |
|---|---|
| Serve `rotate`, `measure` and `release` from the processor for such halves. | They would have a second path, with other decay and no `after_ms`. |
| Let the simulated device take a half back. | The register would have to open parcels without taking them, and the driver interface would gain a step that no hardware has. |
| Ask first only if the program names a qubit that is already there. | It is free for swaps, but misses a state that has grown around the half's partner. |
| **Ask first whenever a program moves halves and joins states or reads a whole one.** | Chosen. In three alternating runs on a busy machine, the median swap went from 1.28 to 1.35 ms to between 1.28 and 1.86 ms. The rate went from 1,300 to 1,820 a second to between 1,320 and 1,600. |

The register finds a half's state by its pair's ID, which the partner's take has told it. At first the answer could be stale by the time of the gates,
and a program that lost that race was refused with its halves already moved.

| Option | Result |
|---|---|
| Run a program that has passed its check, whatever has happened since. | Two full states would join into one of 24 qubits. |
| Count all promised gates as done, when checking another program. | Simultaneous swaps along seven links would count as 14 qubits, though each needs only 4. |
| **A passed check reserves its states.** | Chosen. Programs that join or show those states wait, and are then judged by the true size. Measurements do not wait. |

A reservation names a half by its pair's ID, so it also covers a partner that arrives later. Programs with reservations have a queue of their own, or one could stand
behind a program that waits for it. A reservation ends after 2 s, so a dead node holds no other up for long. The register therefore still checks again before the gates.

On real processes, both ends of each pair raced to grow its state past the limit. Before the change, 28 of 29 programs that were refused for that had lost their half. After it, none of 588 had.

## Costing nothing

A listener without a session announces itself four times a second, which would wake every node for ever. So both ends create
the channel only at the first program, and drop it when idle. While it is open its keep-alive is 200 ms and not 10 s, or the
first program after a restart of the register would lose its halves.

That leaves two tests in each of a node's turns, which add 0.2 to 0.3% to an order's bytecodes. Seeded histories are as before, but
for the line that says that the process starts.

## Leaving time for orders

I first thought that a process of its own was enough to keep programs from delaying orders. But a long program on few qubits
costs the node about as much as the register. These are median times of single-pair orders, on three cores of a busy machine,
beside 20 loops of programs with 200 operations:

| Programs | At first | Paced, and with the register below the nodes |
|---|---|---|
| none | 3.7 ms | 3.9 to 4.6 ms |
| on 12 qubits | 5.7 ms | 3.4 to 5.0 ms |
| on 2 qubits | 26 ms | 4.2 to 7.0 ms |
| refused, as they entangle 13 | 13 ms | 4.9 to 6.9 ms |

The price of a program is a constant for each operation, and not its measured time, so the virtual cluster paces it as a real node does.
The register's lower priority was not measured apart. Without it, a crowded machine would run the register ahead of its nodes.

Most of the remaining delay is waiting for a CPU. In a later trial the flooded node, the register and the flood each had a core, which other work also used. The kernel's `schedstat` told
which orders had met no such wait. These are the medians of two rounds, of 57 to 200 such orders each:

| Programs | All orders | Orders that did not wait for a CPU |
|---|---|---|
| none | 3.1 and 2.9 ms | 2.4 and 2.4 ms |
| on 2 qubits, at an unrelated node | 4.2 and 3.1 ms | 2.4 and 2.2 ms |
| on 2 qubits | 5.0 and 3.5 ms | 2.3 and 2.8 ms |
| on 12 qubits | 3.2 and 3.0 ms | 2.0 and 3.0 ms |
| refused | 5.5 and 3.8 ms | 2.2 and 3.7 ms |
| sent to a paused register | 3.8 and 3.4 ms | 2.6 and 3.3 ms |

That selection favours quick orders, and the rounds differ by up to 1.5 ms, so a smaller wait in the node would not show. One must exist: a program of 200 operations takes about 1.2 ms of the node's only thread.
In two rounds on quieter cores, the flood on 2 qubits added 0.9 and 0.2 ms to the median of all orders, and the others added nothing.

`benchmarks/busy_processor.py` then measured this on a quiet machine of 32 cores. The node had named each operation's qubits five times, and tested types with `isinstance` and `match`, which are slow for structs.
Doing that once, with a table by type, took those steps for 200 operations from about 390 to 100 µs. These are the milliseconds that a flood added to the median order, in three alternating runs.

| Operations in a program | Before | After |
|---|---|---|
| 200 | 0.90, 0.41, 0.45 | 0.21, 0.11, 0.24 |
| 6 | 0.85, 0.76, 0.48 | 0.47, 0.52, 0.51 |

A short program costs the node 0.2 ms, nearly all of it in its turns and messages. A limit of 1,000 a second for programs that move no half showed no gain on two cores, and was not kept. It was not tried on a quiet machine.

## Searching seeds

The draw `programs` found nothing in 4,000 seeds, so I planted faults to see what it can find in 200. The label on the wrong end's parcel failed 64.
A repeat that is done again failed 3, and a pair made anew after the register's restart failed 1, since both need a fault within a
millisecond or so. Named tests pin those two. On real processes, 21 kills and pauses under the repeater example left 1,868
pairs of perfect links with a measured fidelity of exactly 1.

## No NumPy

A prototype used NumPy, which is only an optional extra. The engine is plain lists: it brings a qubit to the front with
`itertools.compress`, and then works on the two halves of the list. A gate takes 2 µs on 2 qubits and 440 µs on 12, so
programs run in slices, and applications take turns. A program waits only for another that has one of its states.
