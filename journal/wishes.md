# Stops and moves as wishes that hosts carry out

**The problem.** `stop`, `restart` and `move` ran their whole workflow in the operator's process. [Three kinds of drain](drains-of-commands.md) tied the node to that process, and eight known
issues were left. A killed move left its node drained, a suspended command could not be overruled, and two moves at once left the successor drained. A node whose disk failed forgot its drain at a restart,
and lost pairs when etcd then made the held write. The command also hunted for a gap between standing sets, which need not exist.

## The promises

1. Once a command has given its wish, the outcome does not depend on that process. The wish is fulfilled, or it is given up and the node serves on.
2. A wish moves only the incarnations that it names, so it is made at most once, and never touches a successor.
3. From the last look at a drained node until its move is made or can no longer be made, no process of it serves. That holds across any kill, and uses no disk.
4. A planned stop or move takes no qubit from a standing set.
5. A node that is ready is paused only a second for a node that is late.

`tests/takeover/test_wishes.py` kills the command, the warden, the node and the host during the drain and at each of the host's three writes. A proxy holds the write up, and lets it reach etcd afterwards.
When a part may move has not changed, since a move is still one version in etcd's sequence. So [the model of moves](moves_model.py) stands as it was.

## Where a wish is kept

| Option | Result |
|---|---|
| A drain as a version of the network file, and the move as a second | Each version makes every host parse the file and reload parts, and a host with a full disk takes on none. Not built. |
| **A signed key of its own, for each host's share of a move** | Chosen. It has about 200 bytes and a lease. The version is added only if the key is unchanged, so any change of it is a fence. |
| Stops in etcd too | They must work without etcd, and while it is down. The hold in `holds/` already is that wish, so it is now written before the drain and not after it. |

## Who carries it out

| Option | Result |
|---|---|
| The standby's warden, as in a take-over | Without spare hosts one host's parts have many standbys, and a station must leave with its drained nodes. Not built. |
| **The warden of the host that the parts leave** | Chosen. It has their credentials and their supervisor. It reads the version from etcd, so that a full disk does not stop it. |
| For a stop, the supervisor | A node under systemd has none. |
| For a stop, a thread of the node | It would load the client library under the node's interpreter lock, while admitted orders run. |
| **For a stop, a child process of the node** | Chosen. It works for a hub and in another container, and ends with the node. Starting it makes a restart take 1.1 s in place of 0.7 s. In 12 restarts under orders of 60 ms, none of 1,677 admitted ones failed. |

## The write that etcd holds up

The first plan kept the node running and drained during the write. That needs a drain which outlasts the warden, a mark which outlasts the node, and a way to end each. Stopping the node needs one table in the supervisor's memory.
A new warden claims the wish before any part starts, which either fences the old write or finds it made. The host also drops its note in `/dev/shm` meanwhile, or it could start without etcd.
The price is that the node is down, and not drained, if etcd fails at just that moment.

A node that [returns by itself](take-over.md) had the same hole. It is not stopped, as two standbys often race for one version. So it runs on drained, and is only kept from starting again.

## Standing sets

Stopping sets only with the pause of measured orders would have held those up for a whole hold. So the drain has a step of its own for sets, before the pause. The lead ends the open grant between two periods, as it does to correct a phase.
The price is that standing orders miss periods for as long as the pause of any node of that wish takes.

## Several nodes

The command used to rank the nodes once by how slowly they saved, so an application that went away later kept the others paused. Now each look decides afresh: a node is late if it takes a second longer than last time, and ready nodes then run on.
A wrong guess was to let each ready node wait a fixed second. A slow node is then released while a quicker one is paused again, and they take turns for ever.

## A node that cannot start

Without etcd, other folders know of a stop only from the node's last word to its neighbours. That word cannot expire, as the machine may be off for weeks. A node that fails to start may have neither its port nor a supervisor.
So `entlink start` sends the neighbours a signed greeting in its name. A replay of it can only raise a false alarm.

## Long leases

etcd grants no lease under 1.5 election timeouts. It does say how long ago its leader had the last renewal, and a new leader counts afresh. A standby that hears nothing from a host therefore revokes its lease at the age at which it should have lapsed.
With three members and an election timeout of 5 s, leases were 8 s. Five take-overs then had their version after 1.8 to 2.0 s. Sixteen pauses of 0.7 s, ten of them while etcd lost its leader, moved nothing.

## What is left

- Without etcd only the first folder can write a move, so the command still drains and writes. If it is killed between the two, the node stays drained. The notes of such moves, and the ordering of late `drain` requests, remain for this and for the client protocol.
- `restore` replaces the disk itself, so it still drains over its own connection. `drain --undo` now ends that drain.
