# A socket's errors were hidden or fatal

**Found by.** A review of release 0.4.0's code.

**How it showed.** A datagram that the kernel refused to send left no trace, so a local firewall looked like a dead peer.

**Cause.** native/port.c ignored every error of sending, and raised on every error of receiving.

**Fix.** Both are logged, at most once a minute, and count as loss. Only a closed socket still raises.

**Test.** `test_a_sending_error_is_logged_once_and_spares_the_other_datagrams` in tests/runtime/test_udp.py. We could not provoke a passing error of receiving.
