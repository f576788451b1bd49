# A warden could not start again after an installation

**Found by.** A test on real processes.

**How it showed.** A warden that died between an installation and `entlink upgrade` ended with an `ImportError` every second, and its host's sound nodes were taken over.

**Cause.** It was imported after the fork, so it mixed two releases. The store's module for PostgreSQL had the same flaw.

**Fix.** The supervisor imports both at its start.

**Cost.** With take-over, each part shares the pages of the warden's modules.

**Test.** `test_a_warden_starts_again_after_another_release_has_been_installed` in tests/takeover/test_upgrade.py.
