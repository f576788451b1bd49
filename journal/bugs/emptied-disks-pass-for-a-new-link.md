# Two emptied disks passed for a new link

**Found by.** It was a known issue.

**How it showed.** Both disks were emptied and the station restarted. A repeated ID made a new order while no store answered. If the stores were lost too, the bill lacked all earlier orders and was `complete`.

**Cause.** Nothing told the ends that they had run before, although their folders count their starts.

**Fix.** A node that has run from its folder and finds its disk empty notes its links there, and says so in their catch-ups. A later test showed that this must ignore `lost+found`, and outlast a restart. Unless an end knows that the link is new, the two note a loss. A store with no earlier milestone then names the time before as a gap. Hosts that are set up again have [no such evidence](../bounded-losses.md#what-no-witness-can-show).

**Cost.** Own IDs then wait for the stores, as after a restore.

**Test.** `test_nodes_that_find_their_disks_emptied_admit_no_lost_id` in tests/virtual/test_known_losses.py, and the first in tests/virtual/test_bills_without_witnesses.py.
