# A very old disk could revive an order that was never safe

**Found by.** Reading the journal.

**How it showed.** Only on the virtual cluster: an order that had reached one disk alone came back, if both ends had
restarted together over 32 times since.

**Cause.** A disk lists its last 32 lineages, and took any other for a different history.

**Fix.** It also keeps each history's first lineage. A disk with the same beginning that is at least 32 epochs behind is
an ancestor.

**Cost.** A disk of 0.2.0 that had already dropped its first lineage counts from the oldest that it has.

**Test.** `test_an_order_that_was_never_safe_stays_forgotten_however_old_its_disk` in
tests/link/test_broken_catch_ups.py.
