# A repeated set with a named start was refused as `id_in_use`

**Found by.** An independent reading of the client.

**How it showed.** A program that repeated such an order's ID after a restart got a refusal, whatever had become of the order.

**Cause.** The time until the start is one of the terms, and differs in each call.

**Fix.** On that refusal the library looks the order up. If only the start differs, the result is that order, as for any repeated ID.

**Cost.** One more look-up for such a repeat.

**Test.** `test_a_set_that_names_its_start_can_be_repeated_by_its_id` in tests/client/test_groups.py.
