# A wait for an unlisted thread's message was ended as a deadlock

**Found by.** An independent test of the clients, on real processes. Version 0.4.0 does not have it.

**How it showed.** Two roles waited on a socket, on which a thread of `_thread.start_new_thread` was to send after 1.6 s. The run failed with "all others wait".

**Cause.** The runner counted only the threads that `threading` lists.

**Fix.** There is no deadlock while any other new thread has a Python frame. A C library's thread still cannot be seen before it calls back.

**Test.** `test_a_message_that_an_unlisted_thread_will_send_is_no_deadlock`.
