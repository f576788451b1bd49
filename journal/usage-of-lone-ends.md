# The usage of an end that is alone

**Problem.** An end whose peer has left the network forgets its open orders after the retention time, and must keep their usage. It cannot know whether its disk is old, or whether the lead had
counted some of them unheard. 0.4.0 wrote the shared row under a very high version, so [a backup erased newer figures](bugs/restored-end-erases-removed-nodes-usage.md).

## Options

These were settled by argument. Only the last was built.

| Design | Verdict |
|---|---|
| Use the high version only if the disk is known to be whole. | An end that was merely down at the removal is not known to be. Its orders would be lost whenever the peer's row prevailed. |
| Both ends count their open orders, under the last stamp that they know. | The end that knows one more stamp wins the whole row, though the other may know every outcome. Orders would stay `running` for good. |
| Open the forgotten orders again when the peer is back. | Their IDs may be in use on another link by then. |
| Each row lists the open orders that it lacks. | Every archived record would grow, for a rare case. |
| Keep each order's figures aside, with the version that its row had. | Chosen. |

The end reports those figures beside its rows, and sends them in its summary. Before it merges anything, the peer gives each order a row of its own.

| The peer | That row holds |
|---|---|
| has the order open, or has set it aside too | the surer outcome and the most pairs of the two copies. The order is not counted again. |
| lacks it, and has a later shared row | nothing, as the lead had archived the order into that row. |
| lacks it, and has no later row | the figures as they were set aside. |

Such a row merges like any other, so a catch-up can break off or be repeated.
