# A new receiver could not find a removed link's unsaved outcomes

**Found by.** Model-run testing of the operator's tools.

**How it showed.** `open_orders` and `accept` gave nothing, though `resume` did.

**Cause.** Both went only through the links that serve.

**Fix.** [A removed link stays the same link](removal-leaves-sets-unvoided.md). `links` also names the removed ones
with open orders, which `open_orders` asks too.

**Cost.** One optional field in the client protocol.

**Test.** `test_unsaved_outcomes_are_listed_and_offered` in tests/virtual/test_settling_removed_links.py.
