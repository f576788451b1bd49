# `--logs` kept nothing if a role failed

An independent test of the NetQASM runner found the folder empty after a role had raised.

**Cause.** The logs were saved only after every role had returned.

**Fix.** They are saved however the run ends.

**Test.** `test_inputs_are_read_as_netqasm_writes_them_and_logs_outlive_a_failure` in tests/netqasm/test_sdk.py.
