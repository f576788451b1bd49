# The scripts of earlier bugs, on 0.4.0

Each of 276 scripts shows one bug of 0.2.0 or 0.3.0 on real processes. Its *control* takes the same steps without the trigger.
Every script ran once at bbc246f4, on three cores of a shared machine, so a bug that shows only now and then could have been missed. This check was model-run.

**269 held, 2 reported a bug, and 5 could not set up.** Only those seven had their controls run. None of them shows a new bug.

| Script | Result | Its control | Why |
|---|---|---|---|
| `two-links-one-name` | Bug | Holds | One ID named orders on two links, which is [a limit](bugs/two-links-one-name.md). Both orders were fulfilled. |
| `drained-link-shown-serving` | Bug | Holds | It wants `status` to exit with 1 during a drain. [Planned work](../docs/monitoring.md#planned-work) now exits with 0, as the changelog says. The link is `draining` and `link_up` is 0, so the bug itself is still mended. |
| `returned-host-fulfils-failed-order` | No set-up | No set-up | A link whose ends have both moved now waits for the operator. |
| `lost-name-stops-neighbours`, `slow-name-server-stalls-nodes` | No set-up | No set-up | They renumber the ports of nodes and stations, and so give one of them the new processor's port. |
| `interrupted-edit-is-not-finished` | No set-up | Holds | It sends Ctrl-C when a certain draft is renamed, and drafts now have other names. |
| `station-kill-resets-delivered-half` | No set-up | Holds | It gives up if any of its 30 pairs is delivered before the station is killed. That happened in two of five more runs too. |

We adapted a copy of each of the five. The copies run `entlink vouch`, renumber the processor's port too, send Ctrl-C as the network's file is replaced,
and pass over a pair that comes before the kill. **All five then held, and so did their controls.**

One fix for removed links came later, at 1ec4f41c. The five scripts about removed links ran again with it, and held.
