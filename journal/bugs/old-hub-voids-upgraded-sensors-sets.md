# Beside a hub of 0.4.0, most of a sensor's sets were void

**Found by.** An independent test of the clients.

**How it showed.** Over 60% of the sets that sensors measured were of rounds that did not count, and nothing told them.

**Cause.** Such a hub acknowledges each set at once, which counts as a choice. A sensor that called `receive_group` only once never heard of the outcome.

**Fix.** A set's [results wait for its round](../results-wait-for-their-round.md). The void sets still come, because that hub gives no verdict until the sensor has the set, but they yield no bit. Upgrading the hub first avoids them. The first script counts sets and ignores the bits, so it cannot pass. Its successor allows not one void set with a bit.

**Test.** `test_a_sensor_that_trusts_its_last_set_gets_no_result_of_a_void_one`.
