# One host had both ends of a link

**Found by.** Model-run testing of the loss of a machine.

**How it showed.** After one host of two was replaced, a fulfilled order was `unknown`, and its repeat ran again.

**Cause.** `init` dealt the nodes out by name, and later edits put a new node beside its neighbour.

**Fix.** [Placement](../placement.md) colours the network. The commands name the links that stay exposed.

**Cost.** Every link's messages now cross the network between hosts.

**Test.** tests/runtime/test_placement.py.
