# Legs of groups pushed a key order out of `receive`

**Found by.** An independent test of groups.

**How it showed.** A receiver was busy while another application tried 270 groups. `receive_measure` then raised `NoOrder`, although an admitted key order was waiting, and no other client could read it.

**Cause.** The line of incoming orders dropped its oldest entry at 4,096, open or not. Every group leaves up to 16 ended legs in it.

**Fix.** `client/inbox.py` drops only orders that have ended and have no measured pairs left, and legs first. It logs a warning for any other order that it drops. The node's limits bound the open ones.

**Cost.** None.

**Test.** tests/client/test_inbox.py.
