# A snapshot of etcd from four rotations ago could not be restored

**Found by.** an independent test of the operator's tools

**How it showed.** `entlink takeover restore` said that etcd was not signed with the folder's key.

**Cause.** Only four keys were kept, so the snapshot looked like a stranger's.

**Fix.** A folder now remembers 1,024 keys, of which the newest four sign. Taking any unknown seal for a lost version was ruled out, as an outdated first folder could then overwrite a sound etcd.

**Test.** `test_a_snapshot_from_before_many_rotations_counts_as_lost` in tests/takeover/test_edits_before_upgrade.py.
