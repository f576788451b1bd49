# A rotation missed a link that had changed its station

**Found by.** model-run testing of the operator's tools

**How it showed.** The link was down for good after `retire`, or its station still took the retired secrets.

**Cause.** New secrets were looked up by part, as the parts were at `prepare`.

**Fix.** They are looked up by their key. A link that is removed leaves the rotation.

**Cost.** None.

**Test.** `test_a_rotation_reaches_a_links_new_station` in tests/runtime/test_revocation.py.
