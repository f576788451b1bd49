# A socket between a role's threads is said to have ended

**Found by.** An independent test of the clients' fixes, on real processes.

**How it showed.** Two threads of one NetQASM role shared a socket whose names were no role's. Once the other roles had ended, `recv` failed, though the sender still ran. Version 0.4.0 ran this application.

**Cause.** `SocketHub._has_ended` assumes that another role is behind an unknown name.

**Fix.** For such a name, the hub also asks whether its socket is still connected.

**Test.** `test_two_threads_of_a_role_can_share_a_socket`.
