# A link made no pairs once its taken-over node had new standbys

**Found by.** A test of real processes, in which the second standby made the take-over come before `takeover setup`.

**How it showed.** After a take-over and `entlink takeover setup --standby`, the node's links admitted orders and made no pairs, while `status` said `ok`. A restart of either end or the station ended that. 0.5.0 had it too.

**Cause.** The node had lost its way back, which changes the `lost_hosts` of its links' parties. Any change of the parties ended the epoch, but only a new session begins the next.

**Fix.** A reload ends the epoch only if a part of the link, the session with the peer or the calibration has changed.

**Cost.** None.

**Test.** tests/takeover/test_lost_hosts.py.
