# A rotation left a former host its key

**Found by.** a review of the documented limits

**How it showed.** A former host could still sign versions, reports and probes.

**Cause.** `rotate` did not cover `takeover/hosts.key`.

**Fix.** `prepare` adds a key, and the version that `retire` makes lists the others as retired. A value is signed with every key
in the file, and counts if one that is not retired has signed it.

**What failed.** Signing with the new key alone was the first plan. A host that had missed the rotation could then not read the
version that tells it so. The first fix that landed also refused a snapshot of etcd from before the rotation as forged, which kept
`takeover restore` from working. Such a version now counts as lost.

**Test.** `test_a_rotation_leaves_a_former_host_no_secret_that_works` and `test_etcd_can_be_restored_from_before_a_rotation` in
tests/takeover/test_fitness.py.
