# A dead qlink requester kept its receiver waiting for a week

**Found by.** An independent test of the connectors, on real processes.

**How it showed.** A requester was killed in a measured request with qlink's default `max_time`. Its receiver, which read one request at a time, served no other, also after the requester's restart.

**Cause.** A measured order waits for a client to resume it, and no adapter can.

**Fix.** Beside its first request to a node, an adapter cancels its application's qlink orders whose holders are proven dead. A holder that is only paused or cut off keeps its order. The receiver is free about 10 s after that, as its node first waits for the holder, and it then waits for voids. The finder's script gives the next request 5 s, and holds with 20 s.

**What is left.** A death on another machine cannot be proven, and a requester that never returns cancels nothing. The request then runs until its `max_time`, or until `entlink cancel`.

**Test.** `test_a_new_adapter_cancels_the_request_of_a_dead_one_only`.
