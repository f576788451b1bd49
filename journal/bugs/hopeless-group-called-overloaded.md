# A hopeless group was told to try again

**Found by.** An independent test of groups, as a lead.

**How it showed.** A group with a chance of 1e-16 was refused as `overloaded`, for `cpu` or `disk`, with a time to retry.

**Cause.** Planning the group's legs stalled the nodes, and any such refusal of a leg outranked the links' quotes.

**Fix.** If the quotes show that the group is hopeless even where every troubled link succeeds, an `overloaded` leg is not given as the reason.

**Cost.** None.

**Test.** `test_a_hopeless_group_is_called_so_although_a_leg_met_a_stalled_node` in tests/virtual/test_groups.py.
