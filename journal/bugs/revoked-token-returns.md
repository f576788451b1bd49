# A rotation brought a revoked token back

**Found by.** model-run testing of the guards

**How it showed.** `app remove` and `app add` between `switch` and `retire`: the revoked token worked again, and its
replacement did not.

**Cause.** `rotation.json` kept a copy of the token, and `retire` installed it by name. Links and nodes were alike.

**Fix.** `upkeep.purge` removes from every file, `rotation.json` included, what the network file has no use for. Each
edit runs it before and after.

**Cost.** None.

**Test.** `test_what_is_removed_during_a_rotation_does_not_come_back_with_it` in tests/runtime/test_revocation.py.
