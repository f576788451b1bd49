# An application's ID goes with its token

**The problem.** In 0.5.0, `app remove` and `app add` meant new tokens if no reload came between, and a stranger otherwise. [Generations](application-generations.md) recorded
who had seen which removal, in two kinds of file and a field of each node's report. Two leaks remained, and a proof that no design could close them. That proof assumed that the two commands must have both meanings.

They now have one. A name that is added again is a stranger, and `app renew` is the other meaning. What was left to decide is where the ID lives. Only the last option was built.

| Option | Why not |
|---|---|
| The ID is in `network.json`. | That file and the secrets are copied one after the other, and an earlier file can be put back. Either pairs a token with a namesake's ID, so the secrets would have to name the ID too. |
| The ID is in both, and they must agree. | A first folder with an earlier file, which the manual calls safe, could no longer start its nodes. |
| The ID is derived from the first token. | It needs a second stored value as soon as the token is renewed. |
| The ID lies beside the token's digest in the node's secrets. | This was chosen. One file is replaced at once, so a token and its ID are never apart. |

**IDs rise by random steps.** A node cancels the orders of an application that it lacks, but not if it only has old files. Purely random IDs cannot tell those cases apart without a list of all
removed ones, which grows for ever. A plain counter gives an ID twice once a first folder is restored. So each ID is the last one plus 32 random bits, and a node's secrets keep the highest that it has had.
JSON tools keep integers exact up to 2^53, which lasts for four million additions. We had assumed that IDs always rise, but a node's highest goes with its secrets when it is removed. That is harmless, as its links' orders end then.

**The first applications have the ID 0.** A record leaves a zero out, and a receiver's other ID costs a copy of the record's notes in each order. No later application can have 0, so nothing is lost.

**With etcd,** a version arrives before its secrets. An application that the version dates after the host's export has no ID there yet. It owns nothing, the orders up to the node's highest ID are cancelled as its namesakes', and later ones are left alone.

**Applications of 0.5.0** can have orders of several generations. Their secrets name no ID, and the node then reads `generations.json` and `removals/`. Converting them in the first folder
would have lost the removals that only a host had marked. So a mark must go along when its node moves.

| The move | How the mark gets there |
|---|---|
| `entlink move` of a running node | The node's report has it. The first folder keeps it, and exports it. |
| A take-over | Each warden reports its folder's marks to etcd, and keeps the others' before it follows a version. |
| Without etcd, by hand or of a silent node | It cannot. The first folder marks every earlier generation as a namesake's. |

The last row costs an application whose tokens 0.5.0 replaced the orders from before that. We chose it over a leak, and it is what those two commands mean today.
Applying it to every move would have been shorter, but would cancel such orders in a planned move too. Keeping the marks in the neighbours' histories would be exact in all three cases. It was not built, as it needs a stored type, and a node
would have to withhold its applications' rows until a link had caught up.

A seeded test copies any recent network file and secrets to a host, in any combination. It checks that each token reaches just the orders of its own application.
