# A sensor's other client gets void bits

**Found by.** An independent reading of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** One client received a set, and another of the same application measured it. That one got bits although the round failed.

**Cause.** Only the receiving client knows that the set's round is undecided.

**Fix.** There is none yet, and none was tried. The other client may be in another process, so the node would have to hold the results back.

**Test.** `test_another_client_of_a_sensor_gets_no_void_bit` is an expected failure.
