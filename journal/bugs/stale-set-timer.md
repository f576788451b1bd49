# An earlier order's set timer filled a warm memory with stale halves

**Found by.** The seed search: `mixed` 83300144, which needs no fault.

**How it showed.** Two orders for one pair were told 0.998, and got nothing in 10 s.

**Cause.** An idle link kept its last order's set timer, also when it was warmed for another order. The timer's 17 s overrode the new cut-off of 7 ms, so useless halves took every qubit.

**Fix.** An end drops the timer when it is warmed with another cut-off.

**Cost.** The next set's warm halves have no set timer, as at the start of an epoch.

**Test.** tests/link/test_warm_rule.py.
