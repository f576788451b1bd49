# Checks of moves, programs and overload

These checks of 0.4.0 were model-run, by a tester that had written none of the code. They used real processes and the commands and clients
that the manual describes. Hosts were loopback addresses, each with its own exported folder and its own `entlink up`. Everything
ran on three cores of a busy machine. The scripts were thrown away, so this page says how each check judged.

## Moves

The promises are that a link never serves in two places, that no confirmed order is lost, that key and standing orders carry on, and
that only the cases in [the manual](../docs/deployment.md#when-a-link-waits) need an operator.

Each link had a key order, a standing order, and about seven stored orders a second. Every stored order's ID was offered at once to
*every* address that its node had ever had, so a former host always had clients. The links were perfect. The record was then checked for an ID
that got pairs twice, two outcomes, unequal bits or labels, a repeated pair ID, a one-sided pair without a void, and a long order that stood
still. Both present ends were asked for each order's outcome.

| What was tried | Result |
|---|---|
| Six random runs of two minutes, four of them with TLS. They had 67 moves of nodes, stations and `processor.0`, by command and by hand, 17 kills of every host and 10 wiped disks. Former hosts were killed, paused or left running, and hosts got the files in any order. | About 7,000 orders, and nothing wrong. No link needed an operator. |
| A move and a move back before any export; the earlier file put back; a move in the middle of a rotation of secrets. | They held. |
| The new host killed or wiped within a second of its start, six times. | It held. |
| A network of 0.3.0 upgraded and then moved, both in one folder and in exported ones. | It held. |
| Both ends moved by force, while the old host was paused or ran on. | The link waited, and only one place served it. |
| The control: the same with `vouch`, while the old host still ran. | The check found IDs that were served twice, as the command warns. |
| The `tidewater` metro on 2, 3, 4 and 8 hosts. | 289, 41, 0 and 0 links were exposed. `init`, `apply` and `move` warned of exposed links. |

Emptying one of eight hosts exposed two links, and each had an end with neighbours on all seven others.

Two things puzzled the tester, and the manual now explains them. A node that was stopped on a host stays stopped when it moves back there. A
station with old files is reported only as unreachable. One slip remains: `init` takes two spellings of one IPv6 address for two hosts.

No host was cut off by a real firewall, and a killed host kept its page cache. The virtual cluster covers both.

## Programs

The promise is that an operation is done once or its qubits are reported gone. With perfect links and gates, every result that is not
gone has one right value. Fourteen loops swapped pairs, measured pairs by each mix of link and processor, and sent six rotations of one
qubit at a time whose summed angle they then read.

| What was tried | Result |
|---|---|
| 49 kills and 38 pauses of nodes, stations and `processor.0`. Pauses lasted 0.2 to 3.2 s, mostly near 1 s and 2 s. 33 connections were cut with answers in flight. | About 7,500 rounds were exact, and the others were gone or refused. |
| 9 moves, 10 links removed and added again, and 14 changes of settings. | About 10,000 rounds were exact. |
| Links of fidelity 0.9: swaps in three bases, teleportation and GHZ states, with 536 to 1,648 trials each. Gate errors and decay. | All were within 1.6 standard deviations of the exact values. |
| Another application's names and handles, a full processor, and 30 bad or extreme JSON requests. | The bad ones were refused by name, or found their qubits gone. A plain `measure` worked beside a full processor. |
| An earlier copy of `nature/` put back under held pairs. | Bits disagree, with or without programs. That file [is no disk](../docs/physics.md#when-the-simulator-stops). |

These faults were mended:

- A program that passed the 12-qubit limit through earlier ones [lost its halves from their links](processors.md#refusing-a-program-whole).
  The first mend queued its check behind the application's long programs, which would have let holds run out.
- `move(pair, phi_plus=True)` of a half that had been moved without it succeeded, and made no correction. That was found by reading.
- `status` did not show a dead processor. The first probe was one `release`, but a node that gives its processor up answers that too.

## NetQASM, the qlink adapter and the examples

| What was tried | Result |
|---|---|
| The tester's own applications: 300 teleportations under kills and pauses, loops over pairs, and measured pairs. | Results were right, or a role failed with its qubits gone. |
| About 20 bad folders, programs and options. | Each failure named its cause. A role that waits on a classical socket for one that has ended waits for ever. |
| Ctrl-C, SIGTERM, SIGHUP and SIGKILL. | No process was left. SIGTERM and SIGHUP left the folder with its secrets, which is mended. |
| A role that returns NaN. | The output was no JSON, which is mended. |
| 45,000 qlink pairs in random bases and rotations, and 8,500 remotely prepared states, partly under kills. NumPy gave the expected values. | No certain bit was wrong. Two runs' correlations were −2.2 and +0.6 standard deviations off. |
| The repeater with a paused node. | Its fidelity was exactly 1. |
| Both examples between nodes that are no neighbours. | The repeater waited in silence, and `bbm92.py` printed a traceback. Both are mended. |

## Overload

A hub of four links got 1,500 orders a second for 28 s, as lead and as follower. It had a sixth of a core beside busy loops, or was stopped for 16 ms in 20, or for 80 ms in
100. Two neighbours were killed during each flood, and a modest application placed 15 orders a second.

In the six runs, the hub fulfilled 55 to 300 orders a second, and four admitted orders failed in all. The rest were refused, nearly all
as `cpu`. `link_down` came only at the kill of that link's neighbour. The modest application lost under 2% of its orders, and
the last refusals came within 4 s of the flood's end.
