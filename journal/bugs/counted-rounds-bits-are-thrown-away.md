# The bits of a round that counted were thrown away

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** A sensor was cut off from its node for 12 s just after it had measured. `measure` raised `NodeUnreachable` with no `results`, although the round counted.

**Cause.** An error in the wait for the outcome dropped the bits that the library already had.

**Fix.** The call raises `RoundInDoubt`, which has the bits. Keeping them for a repeated call was not built, as a program cannot be repeated.

**Test.** `test_a_sensor_gets_its_bits_with_an_error_if_no_outcome_comes`.
