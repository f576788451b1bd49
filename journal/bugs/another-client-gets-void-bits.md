# A sensor's other client gets void bits

**Found by.** An independent reading of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** One client received a set, and another of the same application measured it. That one got bits although the round failed.

**Cause.** Only the receiving client knows that the set's round is undecided.

**Fix.** The handles say so by their type, which survives pickling. Any client that measures or moves such a pair looks its leg up, and waits for the outcome.
The node does not hold results back, since `provisional` sensors and those that read their legs are promised theirs at once.

**Bare IDs.** An ID does not name its round, so that fix left another client's `operate` unguarded. It was a wrong guess that the node would have to hold the results back to mend that.
The node knows which client it sent a chosen set to. Its `results` to any other client now name the leg, and the library waits as it does for a handle. Handles still speak for themselves, so a `provisional` block waits nowhere.

**Cost.** A `provisional` sensor's other client waits too if it has only IDs. On real processes, with one worker and with three, that took up to 91 ms for a round that counted, as look-ups are 0.1 s apart. Libraries of 0.4.0 ignore the new field.

**Test.** `test_another_client_of_a_sensor_gets_no_void_bit` and `test_another_client_gets_no_void_bit_by_a_bare_id`.
