# A host that was paused during `upgrade --force` is stuck

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** It woke with 0.4.0, followed no version, and did not answer the next `upgrade`.

**Cause.** A host without a lease is taken to restart with the new release, so versions get fields that 0.4.0 cannot read.

**Fix.** `status` now names such a host and counts it as impairing the network, and no part is sent to it. In etcd, the marks now [lie where 0.4.0 does not see them](going-back-with-etcd-starts-nothing.md), so the host follows versions and answers the next `entlink upgrade`.
0.4.0 cannot read what two keys have sealed. So once a rotation has begun, `upgrade` names the host at once, and `--force` leaves it out.

Holding the marks back until every host is upgraded was ruled out, as one dead host would switch off the protection of rotations. At first `upgrade` added a version without marks for such a host. That worked, but did not help an operator who goes back.

**Test.** The tests with `left_out` in tests/takeover/test_edits_before_upgrade.py.
