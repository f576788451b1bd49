# An emptied store ruled out an order that the station knew to be lost

**Found by.** A test on the virtual cluster, which had passed only because its disks also lacked the link's first milestone.

**How it showed.** Both disks went back to before an order, a few seconds after it. One store was emptied, and its twin did not answer. Look-ups said `unknown`, although the station had shown that orders were lost.

**Cause.** A store can rule an order out if it has the milestones that stores have had time to get. For about 3 s none of the lost ones is among those, and so any store would do.

**Fix.** In that case all stores must answer, as when no witness has spoken.

**Cost.** If both disks are lost in those seconds, and a store stays away, look-ups of unused IDs say `catching_up` for the retention time.

**Test.** tests/virtual/test_routine_marks.py.
