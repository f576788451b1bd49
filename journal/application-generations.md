# An application is its name and its generation

**The problem.** A new application [read the outcomes of a removed one](bugs/new-application-reads-removed-ones-outcomes.md) with the
same name, and a removal [could be missed altogether](bugs/removed-applications-order-runs-on.md).

Only the last option was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| A node erases an application's outcomes when it sees the removal. | A node that was down sees nothing, and a backup brings them back. |
| A node notes the removal on its own disk. | A moved node gets the orders from its neighbours, without the note. |
| The file counts each name's removals, as it does for links. | That table grows with every application that ever passed. |
| The file has one counter, each added application takes the next number, and each order's record keeps its two applications' numbers. | This was chosen. |

Applications from `init` and from earlier releases have generation 0, and so do old records. An order whose number is above the
node's counter belongs to an application that the node has yet to hear of, and is not cancelled.

Many places compare an order's application with a client's. Rather than change each, `link/history/owners.py` gives a namesake's order
an `app` that no client can have. That costs about 165 bytecodes for a stored order, and 250 for a measured one.

## Replacing tokens

The manual has an operator remove an application and add it again before the reload, which keeps its orders. So `app remove` leaves
the number in a note, and `app add` takes it from there unless the removal has taken effect. The question is how it knows.

| Option | Result |
|---|---|
| Every export and reload deletes the notes. | This was built first. It [missed a plain copy](bugs/copied-folder-leaves-removal-pending.md), and it lost orders after an export that nobody had reloaded, or that had failed. |
| `app add --keep-orders` | The manual's two commands would lose the orders. |
| Each host records the removals that it has run with. | A node that moves leaves the record behind, and the file would then mean two things. |
| `app add` asks each node whether it still has the application. | This was chosen. It costs one round of questions, and only if there is a note. |

A reload or a node's start in the first folder still deletes the notes. Two cases end the orders with no `entlink reload`:

- **The node starts between the two commands.** A start reads the files by the same function as a reload. The node then refuses the
  token and cancels the orders, as it did in 0.4.0, and their other ends are told. No later command can take an outcome back.
- **The removal was exported, and the node is silent at `app add`.** The first folder is then in the very same state whether the
  node has reloaded and died, or has died first. In the first case the old number would give a stranger the outcomes. In the second,
  the node's next start takes on the exported files, which is a reload. So the application is a new one. The same goes for a node
  that runs, but that the first folder cannot reach: there the orders are lost although nothing has reloaded.

**What is left.** If a removal is deployed by a plain copy, and every node that has taken it on is silent at `app add`, the namesake
keeps the number. The first folder cannot tell that from a replacement of tokens while the nodes are down. The commands now say to export.
