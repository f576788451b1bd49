# An orphaned key went to a client that takes 8 pairs

**Found by.** Model-run testing of the clients.

**How it showed.** That client acknowledged a quarter of the key, which the key program so never saved.

**Cause.** Adoption checked only the sender and the periods.

**Fix.** Admission and adoption share `has_room_for`. A gap after a cursor [is
reported](resume-skips-lost-block.md).

**Cost.** None.

**Test.** `test_an_orphan_goes_only_to_a_client_whose_limits_allow_it` in tests/virtual/test_one_reader.py.
