# A waiting sensor refused groups for good

**Found by.** An independent test of the fixes to groups and NetQASM.

**How it showed.** A sensor made three calls of `receive_group` at once. One got a void set, and a later round met a pause. Every group was then refused as `over_receiver_limit`, while two calls waited for ever.

**Cause.** `Absence` (927707ea) knew when a call had last begun, and not that one was still waiting.

**Fix.** It counts the waiting calls, and turns no group away while there is one.

**Test.** `test_a_sensor_with_a_waiting_call_is_not_taken_to_be_away`.
