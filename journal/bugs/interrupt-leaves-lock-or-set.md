# Ctrl-C left the blocking client's lock, or a group's sets, held

**The lock.** Python 3.14 can raise a signal's exception after `with` has taken a lock, and before the block that releases it begins. The client's thread then stood still,
so verdicts were never sent, and orders ended `unconfirmed`.

An application's thread now takes the lock in one function. After any exception, that releases the lock if the thread has it and did not have it before.
So it relies on no interpreter's choice of where signals strike. `threading.Event` and `Future` take locks in Python code, which every version can leak, so `connect` and `close` now wait on a `SimpleQueue`.

**The sets.** An interrupt could come between a set leaving the stream and its leg noting it, or after the group's last step. The leg now notes the set first.
A call can also leave work to be done if it raises after all, and `create_group` and `receive_group` release their sets there.
No library can cover an interrupt in the caller's own line, after the call has returned.

**Tests.** tests/client/test_interrupts.py interrupts a group at each of the library's lines, now with those that take the lock, and aims 500 real signals at the lock. That test failed on 3.14 before.
