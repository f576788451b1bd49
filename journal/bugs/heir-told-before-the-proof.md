# An heir was told `unconfirmed` before its node had looked for proof

**Found by.** the seed search: `mixed` 382263, as `needless_unconfirmed`

**How it showed.** A standing order's holder was killed, and both disks lost the order, so its heir was told `unknown`. Two other old disks then brought the order back.
It was reported `unconfirmed` long before its deadline, although most of its periods had yet to start.

**Cause.** The heir reconnected as a mere reader. When the order then failed, its node answered that reader at once, on the assumption that such a reader has every pair.
The timetable proved the failure, but only housekeeping looked at it.

**Fix.** The node looks for proof, in the timetable and the station's count, before it speaks to a reading heir.

**Test.** `test_a_standing_order_that_old_disks_bring_back_to_an_heir_fails_by_its_timetable` in tests/virtual/test_new_clients_and_old_disks.py.

**What else was considered.** The reader's own lack of pairs is no proof. It may be a replaced holder whose successor fulfilled the order, on disks that are lost.
