# A recalibration put a restarted node's pairs in doubt

**Found by.** A review of the limits in the guarantees.

**How it showed.** A node restarted while its link's station took a new calibration. A stored order that had had no pair was told that all were lost and in doubt, and failed as `handover_missed`.

**Cause.** The station's process opens a link again to recalibrate it. The new `Station` could not say how far the former's grants had got.

**Fix.** The former run leaves the new one its counts of grants, and the failures that it knew. The new run still has its own name, because the lead goes by that name to renew the station's findings.
It answers for up to 64 earlier runs. The totals that prove a failure after both nodes restart are not handed on, so that proof is still lost, as it is in a station's restart.

**Test.** `test_an_order_outlasts_a_restart_beside_a_recalibration` in tests/link/test_grants.py failed in all 8 cases before. tests/runtime/test_station_legacy.py covers the real host.
