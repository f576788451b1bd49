# A lost host counted as `unseen` after a restore

**Found by.** an independent test of etcd's faults

**How it showed.** Its alert ended, although its wards had no standby.

**Cause.** A missing report was taken as proof that the host had never run.

**Fix.** `takeover restore` leaves an empty report for each host that it could not ask. The alert `StandbyUnfit` also covers a
standby that stays `unseen`.

**Test.** `test_a_lost_host_is_no_health_and_stays_lost_when_etcd_is_restored` in tests/takeover/test_etcd_faults.py.
