# Moving a node without serving a link twice

**Problem.** To move a node, an operator edited its `host`, and it started elsewhere with an empty disk and the same secrets. Nothing
told the two processes apart. When a host with both ends of a link came back, that link served in two places, and one order was
[both failed and fulfilled](bugs/returned-host-fulfils-failed-order.md). [recovery.md](../docs/recovery.md#moving-a-node) has the rules that end this.

## The model

[moves_model.py](moves_model.py) explores every interleaving of one link whose ends move. Any step can be put off for ever, restarts are
unlimited, and one disk may be emptied or rolled back. It looks for two pairs that both make facts safe, for a safe fact that is lost, and for a safe fact
that is called unknown. With all rules and three moves it finds no hole in 1,340,850 states. `python journal/moves_model.py 2` checks two
moves, which is quicker. It then leaves out each rule in turn.

| Without this rule | The shortest hole |
|---|---|
| A session needs an exact match of both incarnations. The simpler design lets an end accept the highest that has greeted it. | Both ends move. Each new end pairs with the other's former process, and both pairs serve. |
| Two empty ends do not start afresh. | Both ends move, and the old pair and the new one both serve. |
| A survivor that has restarted is not enough. | It boots from an old copy of its disk, and serves with an empty peer. An order is lost that the former peer still has. |
| One returned disk is not enough. | It lacks what was ordered while its node was away, and its peer has lost its disk. |
| An end counts as having the history only once it has the archive. | Its peer loses its disk before the archive is copied. |
| An end asks its peer before it says `unknown`. | A replaced end believes that it is still in its session. |
| The file's versions form one sequence. | Two versions each replace one end, and each new end pairs with the other's former process. |
| A host that boots does not trust an old placement on its disk. | It boots with a file from before a move, and pairs with the former process. |
| A move back revives a disk only if its successor never served. | The revived disk lacks what the successor had. |

The model also copies the archive after the link serves. The product [does so too](late-archive.md), unless the archive is small or the disk is old. A booting host's questions and moves back that
need no operator came with [take-over](take-over.md). Without etcd, the seventh and eighth rules are [limits](../docs/limits.md#when-nodes-move) that the operator keeps. Stations,
clients and the operator's word are not modelled. The draw `moves` of the seed search runs them in the product.

## Noticing a host that was edited by hand

| Option | Why not |
|---|---|
| Keep each part's last host in `network.json`. | Replacing an address throughout the file changes the record too, and the move goes unseen. Release 0.3.0 could not read the file either. |
| Derive the incarnation from the host's name. | A move back would repeat an incarnation, and no end could tell which of two is the later. |
| Count every edit as a move. | Editing hosts just after `init` would leave links waiting that have never run. |
| **A separate record, of the parts that have been exported.** | Chosen. For a node that ran from the first folder, or under an earlier release, its credential shows the former host. |

The record also makes it safe to put an earlier file back in the first folder, as a number never goes down.

## Telling a replaced part

A channel sends to the address in the file, so nothing that a neighbour says reaches a former host.

| Option | Why not |
|---|---|
| The neighbour remembers the former address. | It forgets at a restart, and a host can return days later. This is kept only as one last greeting, which stops a live or paused part at once. |
| The file lists former addresses. | Neighbours would look up the names of dead machines for ever. |
| A greeting carries its sender's address. | A machine often resolves its own name to loopback, and does not know its address behind NAT. |
| **Answer the datagram's source.** | Chosen. It takes six lines of C. Only nodes answer. |

A paused node wakes up inside its old session, and so sends no greeting. That was also why [moving back left links down](bugs/moving-back-leaves-links-down.md).
A node now greets a peer that has long been silent.

The first draft compared bare numbers. But a link can pass to another station, whose incarnations count apart, and a node would then have stopped a sound
station with all its other links. A greeting therefore has a checksum of the name of the part that it means.

## What the seed search found

The first 18,000 seeds of the draw `moves` served no link in two places. With the rule for waiting switched off, the first 40 do.

| Finding | Cause |
|---|---|
| Held qubits were reset early. | The audit excused that only at the end of a fault, but a successor starts while its move goes on. |
| Pairs were in doubt after one node's move. | The station ignores the new node until it has the new files, so nobody can count them. The audit now allows that. |
| A link stood still, or was `noisy`, after its station moved and both ends restarted. | It cannot tell how old its tests are, as after a reboot. |
| A void pair was later handed over. | [An older bug](bugs/lost-outcomes-come-back.md), now mended. |

One wrong guess was found by reading. A node's credential shows its former host in every copy of the first folder, so a copy that got the new
`network.json` numbered the move again. A credential now counts only as evidence of a first stay.

## What is left out

- A link whose ends an operator has both moved, and both moved back, still waits for `vouch`. That loses nothing, as founding keeps what both disks have.
- The former host keeps the node's secrets until they are rotated.
