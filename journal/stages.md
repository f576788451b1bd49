# One table for outcomes

**Problem.** No field held an order's stage. Nine places in five files decided whether a node might give a verdict, each with its own
test of `ended`, `failure`, `verdict` and the marks of old disks. Several bugs were one place lacking a condition that another had.

**Design.** `link/stages.py` derives a stage and a trust from the record. A table maps the two to what the node knows, and one
pure function turns that into the verdict that it may give for a holder. The callers only decide when the holder counts as lost.
h11's table of states was the model.

| Choice | Why |
|---|---|
| The stage is derived, not stored. | Two copies of a record merge field by field. A stored stage would need its own rule for that, and a new disk format. |
| `unconfirmed` does not make an order `DECIDED`. | The holder's verdict replaces it. Five places had each spelt that out. |
| There are three trusts, not four. | The plan had a fourth, for an end that is alone on a removed link. But such an end's record can have any of the three. Being alone changes who speaks, and not what is known. |
| The busiest paths still read the record's fields. | A single pair's order cost 42,727 bytecodes, of a budget of 43,000. Merely running all of housekeeping's checks on decided orders took about 150 more, and was undone. |

**How it was checked.** The change was made first as a view of the old fields. `checks/same_traces.py` found the histories unchanged:
all 16,000, which were 2,000 seeds of each draw. tests/link/test_stages.py checks the table's promises on random records.

**What it showed.** Written side by side, two of the nine places gave `history_lost` for disks that only might be old. That and the
endless `running` were [mended next](overdue-orders.md), in one place each.

**A wrong guess.** We expected the table to remove about 400 lines. The nine places shared few lines, as each differs in how long it waits. With the
table's own explanation, the source grew by 95 lines.

## One writer for each field

Nineteen files assigned fields of a link's order. Each field is now written by one module, or by the order's own methods, and
tests/link/test_writers.py checks that. We did not split the order into several objects, but for what the lead knows of the follower.
Most fields already had one writer, and every reader would have paid for another look-up. The methods added about 70 lines.

One planned assertion was dropped on reading: that a grant is fenced only once. An end that is alone on a removed link can fence a
grant, and later inherit it at its first catch-up.

## `End.changed` no longer calls itself

A cancel, a verdict or a new reader inside a round used to start another round at once, so a part could be entered again halfway through
its own step. Such a change now waits in a queue until the round is over. That changes the order of some messages, so traces could not
check it. The tests of outcomes and 300 fresh seeds of each of seven draws passed. It costs about 210 bytecodes an order, which came back from
checks in housekeeping and in `End.transmit` that seldom apply.
