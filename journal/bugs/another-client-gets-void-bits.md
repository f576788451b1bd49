# A sensor's other client gets void bits

**Found by.** An independent reading of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** One client received a set, and another of the same application measured it. That one got bits although the round failed.

**Cause.** Only the receiving client knows that the set's round is undecided.

**Fix.** The handles say so by their type, which survives pickling. Any client that measures or moves such a pair looks its leg up, and waits for the outcome.
A bare ID carries nothing, so another client's `operate` is as unguarded as the JSON protocol. The node does not hold results back, since `provisional` sensors and those that read their legs are promised theirs at once.

**Test.** `test_another_client_of_a_sensor_gets_no_void_bit`.
