# A group's unused set costs a standing order all its periods (open)

**Found by.** A search of 100,000 fresh seeds, as `groups --split` 4135526.

**How it showed.** A standing order was told a share of 0.74 on a link of one qubit, and missed all 168 periods. There was no fault.

**Cause.** It was admitted while a group's leg was open. The group asked for a hold of 200 ms, but the leg's ticket had 2,646 ms, to cover the wait for the other legs.
The trace shows no release of that set, and the nodes kept it for the longer time.

**Not tried.** The nodes could shorten the hold once the round is chosen, or the admission could count the holds of open orders.

**Test.** `test_a_seed_breaks_no_promise_in_any_life` in checks/open_bugs is expected to fail.
