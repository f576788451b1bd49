# A host that was paused during `upgrade --force` is stuck

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** It woke with 0.4.0, followed no version, and did not answer the next `upgrade`.

**Cause.** A host without a lease is taken to restart with the new release, so versions get fields that 0.4.0 cannot read.

**Fix.** `status` now names such a host and counts it as impairing the network, and no part is sent to it. The next `entlink upgrade` first adds a version without marks, which the host can read, and names the secrets again after the switch.
That gives no protection up, since the marks only keep retired secrets out, and it is not done once a rotation has begun. 0.4.0 cannot read what two keys have sealed anyway, so `upgrade` then names the host at once, and `--force` leaves it out.

Holding the marks back until every host is upgraded was ruled out, as one dead host would switch off the protection of rotations. So was dropping them at any edit while such a host runs, for the same reason.

**Test.** The last three tests in tests/takeover/test_edits_before_upgrade.py.
