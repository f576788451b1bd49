# A role waits for ever on a socket that an ended role has left open

**Found by.** An independent test of the fix to [sockets between threads](netqasm-socket-between-threads-has-ended.md).

**How it showed.** The sockets were not named as their roles. Bob kept his in a global and ended without sending, and Alice's `recv` never failed. Release 0.4.0 waits too.

**Cause.** `SocketHub._has_ended` takes an open socket for a live thread, but a socket closes only when nothing refers to it.

**Fix.** The hub notes which thread opened each socket. A socket ends with the role that opened it, whatever its name. A wait also fails once every thread of the application waits on a socket without a timeout. That covers a socket that another thread opened, and roles that wait for each other.

**Test.** `test_a_socket_with_a_name_of_its_own_ends_with_its_role` and `test_a_role_that_cannot_go_on_ends_at_once_and_says_why`.
