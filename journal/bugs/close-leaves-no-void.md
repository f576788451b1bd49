# Closing left the receiver with pairs that were never void

**Found by.** Model-run testing of the outcomes.

**How it showed.** In half of the orders for pairs one by one, with no fault.

**Cause.** Closing waited for `recorded`, which came before the last `lost_pairs`.

**Fix.** For a stored order, `recorded` comes after the order's end and its last pairs. The node also [voids what is
left](requester-crash-no-void.md).

**Cost.** Closing takes a sync longer.

**Test.** `test_a_closing_client_hears_of_its_last_stored_pairs_before_it_may_go` in tests/virtual/test_one_reader.py.
