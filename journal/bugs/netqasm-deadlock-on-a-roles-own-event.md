# A deadlock on a role's own event or queue was not ended

**Found by.** A reading of [the last fix to deadlocks](netqasm-deadlock-with-full-queue-is-not-ended.md).

**How it showed.** One role waited on an empty `Queue`, and the other for its message. The run hung.

**Cause.** `Deadlocks` took that thread for a running one. Only threads that waited for a pair or a message looked for deadlocks at all.

**A fix that was undone.** 8fcfa57d registered each wait on a `Condition` with no timeout, and had the runner's own thread look too. It [failed sound applications](netqasm-event-of-an-unseen-thread-is-a-deadlock.md).

**What failed.** The first version read the threads' frames, to need no patch. That kept the roles' old sockets alive, and their late finalisers closed the new ones. The CHSH example showed it.

**Still open.** Any such wait may yet be ended by a thread that Python cannot see. A plain lock and a `SimpleQueue` also wait inside C. To Python such a thread looks the same as one in a long `sleep` or a long read, which must not be ended. Only replacing the interpreter's locks could tell them apart, and that was not built. Such an application hangs on every back end, in no call of the SDK.

**Test.** `test_a_deadlock_ends_though_a_role_waits_on_its_own_queue_or_lock` is an expected failure.
