# A lost hub cost its sensors their bits

**Found by.** An independent reading of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** A hub was lost just as its round counted, so the legs were `unconfirmed`. Its sensors' `measure` gave `None`.

**Cause.** The library took every outcome but `fulfilled` for a void set.

**Fix.** Only `failed` voids a set. With any other outcome the bits come in `RoundInDoubt`, as they do if the client closes or a look-up fails during the wait.

**Test.** `test_a_sensor_gets_its_bits_with_an_error_if_its_leg_is_unconfirmed`.
