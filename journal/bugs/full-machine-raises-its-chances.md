# A full machine raised its chances to the orders' confidence

**Found by.** a review of the audit, which ran `tidewater --load 10 --scale 0.2` on two cores

**How it showed.** 37 orders failed where 3.7 were stated.

**Cause.** While CPU was short, plans left out the risk of stalls, and admission subtracted it only as far as the confidence. A link's debt of failures had the same floor.

**Fix.** The risk comes from [a record of the machine's hand-overs](../one-record.md), and counts in full. A debt that rules out an order's confidence refuses it.

**Test.** `test_the_audit_finds_the_chances_of_a_crowded_machine_true`, tests/link/test_hand_overs.py and tests/link/test_track_record.py.
