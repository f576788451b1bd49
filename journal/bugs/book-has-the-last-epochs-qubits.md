# A fulfilled set was never restored on a link that had gained qubits

**Found by.** A test on real processes, which killed both ends and removed and added their link, again and again.

**How it showed.** A running holder had been told `fulfilled`, but the receiver ended with `unconfirmed`, and the order was never billed.
It seemed to need a short retention time. That was chance: a trace showed the holder's verdict being refused while its ticket was in doubt.

**Cause.** It came with [the check of a restored set's size](liar-restores-an-impossible-order.md), and was in no release.
A book took its number of qubits from the previous epoch's calibration. That is too few after a calibration with more qubits.
It is 1 if the lead started while the link was removed. Only restoring looked at the number, so the book served sets that it could not restore.

**Fix.** A book has the qubits that its own epoch is opened with. `TicketBook.fits` is the one rule for serving and for restoring,
so a wrong number can only make an order wait for the disks.

**Cost.** None.

**Test.** `test_a_set_is_restored_on_a_link_that_has_gained_qubits` and `test_a_set_that_its_book_could_not_restore_waits_for_the_disks`
in tests/virtual/test_doubts_are_orders.py.
