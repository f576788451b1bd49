# Some requests for pairs failed, and named no cause

**Found by.** A lead from an independent test of the clients. We then ran 508 combinations on real processes: the hardware, `number`, `post_routine`, `sequential`, the expected state, a slow first try, and another living qubit.
None gave a wrong bit. It was a wrong guess that `expect_phi_plus=False` played a part.

| How it showed | Cause | Fix |
|---|---|---|
| With `max_tries`, every error in a request or its `post_routine` became an empty `AssertionError`. | The SDK's `loop_until` asserts that it has a condition, even if its body raised. | The body's error comes through, and a missing condition is named. |
| A second try failed with "not allocated", or "no free qubit". | The SDK frees a slow try's qubits unless the request is `sequential`, whether or not it still holds them. | It frees those that it holds. |
| On NV hardware, a second try failed with "already allocated" if another qubit lived. | Each try moved that qubit aside. | It moves before the first. |
| On NV hardware, a new qubit after a `post_routine` for several pairs failed in the same way. | The SDK allocates a place for each pair, but never moves the pairs there. | Such a request counts as `sequential`. |
| On NV hardware, a request for several pairs beside another qubit raised an empty `AssertionError`. | The SDK needs the lowest addresses for them. | The error says so. |
| `EprKeepResult.qubit_id` was negative. | It was the executor's own number for the half. | It is the address at which the half arrived. |

**Test.** Four cases in tests/netqasm/sdk_cases.py, from `case_a_slow_try_frees_just_the_qubits_that_it_holds` on.
