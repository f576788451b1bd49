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
| The busiest paths still read the record's fields. | Naming the stage costs about 20 bytecodes, an order is looked at 13 times, and its budget had 270 to spare. |

**How it was checked.** The change was made first as a view of the old fields. `checks/same_traces.py` found the histories unchanged:
all 16,000, which were 2,000 seeds of each draw. tests/link/test_stages.py checks the table's promises on random records.

**What it showed.** Written side by side, two of the nine places gave `history_lost` for disks that only might be old. That and the
endless `running` were [mended next](overdue-orders.md), in one place each.

**A wrong guess.** We expected the table to remove about 400 lines. The nine places shared few lines, as each differs in how long it waits. With the
table's own explanation, the source grew by 95 lines.
