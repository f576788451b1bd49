# An application is its name and its generation

[IDs](application-ids.md) have since replaced this design.

**The problem.** A new application [read the outcomes of a removed one](bugs/new-application-reads-removed-ones-outcomes.md) with the
same name, and a removal [could be missed altogether](bugs/removed-applications-order-runs-on.md).

The last option was built first. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A node erases an application's outcomes when it sees the removal. | A node that was down sees nothing, and a backup brings them back. |
| A node notes the removal on its own disk. | A moved node gets the orders from its neighbours, without the note. |
| The file counts each name's removals, as it does for links. | That table grows with every application that ever passed. |
| The file has one counter, each added application takes the next number, and each order's record keeps its two applications' numbers. | Orders still carry such numbers, but the numbers have [left the network file](#the-present-design). |

Applications from `init` and from earlier releases have generation 0, and so do old records. An order whose number is above the
node's counter belongs to an application that the node has yet to hear of, and is not cancelled.

Many places compare an order's application with a client's. Rather than change each, `link/history/owners.py` gives a namesake's order
an `app` that no client can have. That costs about 165 bytecodes for a stored order, and 250 for a measured one.

## Replacing tokens

The manual has an operator remove an application and add it again before the reload, which keeps its orders. The same two commands with a reload between them make a stranger.
In the first two designs an application had one number, so `app add` had to choose for good between the old number and a new one.

| Option | Result |
|---|---|
| Every export and reload makes the removal final (760019ba). | It [missed a plain copy](bugs/copied-folder-leaves-removal-pending.md), and it lost orders after an export that nobody had reloaded, or that had failed. |
| `app add` asks each node, and guesses from the exports for a silent one (cca2f53a, 27feb6c3). | Two rounds of patches left three ways to lose orders and two to leak outcomes. The first folder is in the very same state whether a silent node has reloaded or not, so no guess can be right. 0.4.0 could not read the numbers in `network.json` either, which blocked revocations. |
| `app add --keep-orders` | It was not built. The manual's two commands would lose the orders. |
| Each node records removals in its ledger, and tells its peers. | It was not built. A node that is stopped during both reloads sees no removal, so the folders would need a record too. It also needs a stored type, a message and a rule for merging. |
| An application has two numbers, and whoever takes a removal on records that. | This was chosen. |

## The present design

Every new token has a new generation, so `app add` chooses nothing. An application owns the orders from its `first` generation to its present one, and only a removal that was taken on raises `first`.
So no party guesses, and what several parties know combines by taking the highest.

- A node's start and a reload each leave an empty file in their folder's `removals/`. A later export or plain copy can only add to those. This covers silent nodes, and stopped nodes on a host that reloads.
- `app add` asks the nodes which edit they have read last, and writes what it learns into `generations.json`. This covers nodes that move later. For a host that is off, another host's reload counts. `entlink move` asks too. With etcd every removal counts as taken on.
- The numbers are in no file that 0.4.0 reads, and an earlier `network.json` cannot take them back. A name that 0.4.0's nodes get for the first time keeps `first` at 0, since their orders carry no generation.

That replaced the notes of `app remove` with their marks of exports, the second copy of the numbers, the renewal of applications without a token, and the stripping of numbers from etcd's versions.
The cost is a row for each name that was ever removed from a node, as for links. The first design had avoided that table, but without it a name's first use cannot be told from its second while 0.4.0 runs.
Without etcd, an `app add` of a new application also takes one round of questions, or 2 s if a node is silent.

### Four inferences that were removed

A test of this design found that it still guessed in four places. Each now reads the fact itself.

| The guess | What it broke | The fact |
|---|---|---|
| A node that the file lacks has been removed. | [An earlier file's export](bugs/earlier-file-ends-a-later-nodes-orders.md) | An edit erases the node's secrets. |
| A reload concerns every node that its folder could run. | [A reload in the first folder](bugs/failed-reload-cancels-replaced-tokens-orders.md) | The locks show what runs from that folder. |
| Marks in etcd mean that all hosts are upgraded. | [Going back](bugs/after-going-back-hosts-count-as-upgraded.md) | Each host reports its own release. |
| A node that has read a removal has been reloaded. | Another node's mere start cancelled a silent node's orders. | A reload records the last edit that it found, and nodes report that. |

Letting no node speak for a silent one would have been simpler. But a host that was off during the removal and the reload would then give the namesake the former application's outcomes.

**What no design can do.** The only folder that has taken a removal on may be lost before anyone has heard from its nodes, or a node may leave it while silent. What is left is then the same as after a replacement of tokens, so the application keeps its orders.
The lost host had the outcomes, so only a backup can leak them. A node that still runs 0.4.0 tells no namesakes apart.
