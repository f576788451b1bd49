# A removed application's windows held on, or stood in a namesake's way

**Found by.** Tests of windows on real processes.

**How it showed.** A window that was on its way to a paused lead held its part of the link after its application had been removed. After a node was removed and added again, `reserve` with an earlier window's ID was `busy` for good.

**Cause.** A node checked its windows' owners only in a new epoch or configuration. The lead took a wish with a lower `app_id` for a removed application's, but IDs rose only above those of the nodes that remained.
A former application's ended windows also counted among its namesake's places.

**Fix.** A node checks the owner of each window that the lead grants. The first folder keeps the highest ID of removed nodes, and the lead compares no IDs across a link's removal. Places are counted by name and ID.

**Test.** tests/virtual/test_namesakes.py, and `test_a_new_nodes_applications_have_higher_ids_than_its_namesakes` in tests/runtime/test_departures.py.

**Cost.** None.
