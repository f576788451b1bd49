# A second `instantiate` was ignored

**Found by.** An independent test of the clients and connectors, on real processes.

**How it showed.** A sweep of a template's angle ran the first angle each time. The same test found that `t.add(t)` did nothing, that an array followed later changes to its list, that `slice(2, None)` gave the first two futures, and that a gate on a measured qubit struck the next one.

**Cause.** All five are the SDK's. It overwrites its templates, stores an operand back, keeps the caller's list, takes a lone start for a stop, and checks no gate's qubit.

**Fix.** The templates are kept, and the sum, the list and the slice mean what they say. A gate fails if its qubit is spent and another has the address. Failing for every spent qubit would break a program that measures a qubit in one branch and turns it in the other.

**Test.** `test_templates_lists_and_slices_mean_what_they_say` and `test_a_gate_on_a_spent_qubit_strikes_no_other` in tests/netqasm/test_futures_and_rounds.py.
