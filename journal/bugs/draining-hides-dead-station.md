# Draining hid a dead station

**Found by.** model-run testing of the operator's tools

**How it showed.** `up` said `Ready`, and `restart` waited its whole time-out for a link that had been down.

**Cause.** `draining` was given as a link's trouble before any fault.

**Fix.** It comes last, at both ends. `restart` also does not wait for a neighbour that has just gone.

**Cost.** An order on a link that is both drained and down is refused as `link_down`.

**Test.** `test_draining_hides_no_dead_station_and_a_restart_does_not_wait_for_it` and the next test, in
tests/runtime/test_draining.py.
