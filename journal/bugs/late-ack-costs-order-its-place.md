# An acknowledgement before a new epoch cost an order its place

**Found by.** Model-run testing of restarts, on real processes.

**How it showed.** After about half of a station's restarts or recalibrations, a later hold took the qubits of a running stored order.
That had been told 0.998, had lost no pair, and failed.

**Cause.** A new hardware session fences the grants at once. An acknowledgement that came before the next epoch closed the grant and removed
the job, which forgot its rank. The epoch then put back only the orders behind it.

**Fix.** From a change of the hardware until the next epoch, only an order that fails or ends loses its job. Nobody is admitted meanwhile.

**Test.** `test_an_acknowledgement_just_before_the_new_epoch_costs_no_place`. With 30 seeds of each change, 60 runs failed before and none after.
