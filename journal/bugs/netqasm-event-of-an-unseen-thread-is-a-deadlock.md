# A wait for a signal or an unseen thread was ended as a deadlock

**Found by.** An independent test of the fixes to groups and NetQASM.

**How it showed.** A role failed after it had waited 2 s for an event that a signal's handler or a thread of `_thread` was going to set.

**Cause.** 8fcfa57d took every untimed `Condition.wait` for one that only a thread which `threading` lists can end.

**Fix.** That watch is undone. A C library's thread cannot be seen before it calls back, so a sound wait and a deadlocked one look the same until then. The cost is that [such a deadlock](netqasm-deadlock-on-a-roles-own-event.md) hangs again, which is the lesser harm.

**Test.** `test_an_event_that_a_timer_will_set_is_no_deadlock`.
