# A standing order failed with no reason

**Found by.** The seed search: seed 3493 of the draw `closing`.

**How it showed.** Its lead was paused while its two periods ran out, before the receiver's node had accepted it.

**Cause.** The order was refused with the nodes' reason, but it had ended without failing and had none.

**Fix.** It is refused as `link_down`.

**Cost.** None.

**Test.** That seed, in tests/virtual/test_search_of_lifecycles.py.
