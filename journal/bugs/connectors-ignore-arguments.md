# The connectors ignored arguments

**Found by.** A reading of netqasm 2.3 and qlink-interface, call by call and field by field.

**Cause.** Most are mistakes of the SDK itself, which the runner passed on as physics. `netqasm/sdk.py` mends those. Results can therefore differ from those of other back ends.

| How it showed | Fix |
|---|---|
| `expect_psi_plus` turned qubit 0 once for each pair. | Each pair's own qubit is turned. |
| Compiled for NV centres, S and T were their inverses, and a measurement after an allocation could exchange two qubits. | They become rotations, and the SDK's short cut is avoided. |
| An outcome in a register took a later subroutine's value, and `add` took it for 0. | Each has [a register of its own](netqasm-condition-uses-a-registers-old-value.md). |
| `rot_X(300, 9)` was cut to eight bits, and a future as an operand was 0. | Subroutines run without being made into bytes. |
| `ValueAtMostConstraint` excluded its limit. A loop that stepped over `stop` never ended, and a named `loop_register` raised. | They do as the SDK's manual says. |
| A remote preparation that was tried again kept its old results. A pair's duration left out its lost tries. | Results are cleared, and the duration covers all tries. |
| A role that caught a subroutine's error could run the next without it. | The connection refuses that. |
| `max_time`, `node_name`, a receiver's `remote_epr_socket_id`, spent `max_tries`, some arguments of `create`, and eight fields of `create_epr` were ignored. | Each has its effect, or an error names it. |
| qlink's `priority`, `consecutive`, surplus probabilities and, for measured pairs, `atomic` were ignored. | The last is served, and the others are refused by name. |
| A pair was not ordered again if its first half was lost before the second had moved. | One more program, for each kept pair, checks the first half. |
| On memories of 30 ms, every order was refused for its delays. | It is repeated at a confidence of 0.1. On the virtual cluster 9 of 10 such orders were fulfilled, and none was admitted at 0.95. |

**Test.** tests/netqasm/test_whole_sdk.py and tests/client/test_qlink_fields.py. Each also fails if its package has a call, option or field that no case uses.

These suspicions were ruled out, by reading.

| Suspicion | Why it is no bug |
|---|---|
| An early half outlasts `hold_s`. | The role fails with `QubitGone`, as for any qubit that is lost after its move. No bit is wrong. |
| A second qlink adapter on one client displaces the first. | An `accept` replaces the last one, and the requester gets `REJECTED`. The manual now says so. |
| After a pause, a failed qlink request had unequal counts at its ends. | Only the end that missed a measurement gets `EXPIRE`, as the manual says. That run was not traced. |
| A `network.yaml` with a `fidelity` of 0.5 is refused, and SquidASM reads that field differently. | Such a pair is not entangled, and the error names the field. The manual says that pairs are Werner states of that fidelity. |
| `--logs` has no logs of instructions. | A back end's own logger writes those, and none is promised. |
| A sensor in examples/ghz.py might use another group than its hub. | The hub has one group at a time, and a sensor takes only a fulfilled one. A sensor whose `measure` raised did stop for good, and now goes on. |
