# The audit passed false chances on a full machine

**Found by.** a review of the audit, which ran `tidewater --load 10 --scale 0.2` on two cores and a real disk

**How it showed.** In one such run of 8 s, 37 of 537 admitted orders failed where 3.7 were stated. The audit excused all 37, judged one order for fairness, and passed.

**Cause.** Either of two causes was enough. Any measured freeze of an application excused its orders, though the run itself had filled the CPUs. And each link was tested alone, with a dozen orders.

**Fix.** A measured freeze excuses chances, shares and windows only under foreign load (`Disruptions.imposed_idleness`). It still excuses a late outcome, as a client that does not run can be told nothing. All links are also tested together, against 1.25 times the stated failures. A run that could judge no order for fairness exits with 3. The same records now fail with p = 1.5e-21, and 594 orders are judged for fairness. The product's chances are still false there, which is a known issue.

**Test.** tests/audit/test_full_machines.py. Two older tests of stalls now record foreign load, without which their stalls excuse nothing.
