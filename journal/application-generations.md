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

**Replacing tokens.** The manual has an operator remove an application and add it again before the reload, which keeps its orders.
So `app remove` leaves the number in a note, and `app add` takes it from there. A reload or an export deletes all notes, and a node
deletes its own when it reads its files, which covers a plain SIGHUP. A node that crashes and restarts between the two commands thus
makes the removal final. It had cancelled the orders in 0.4.0 too, but their unsaved outcomes could still be read.

**What is left.** Without etcd, an application that is removed and added again by hand in `network.json` has whichever generation the operator writes.
