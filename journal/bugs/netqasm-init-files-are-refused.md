# Files that `netqasm init` wrote were refused

An independent test of the NetQASM runner gave `main` a tuple as a default. The file that NetQASM wrote for it could not be read.

**Cause.** NetQASM writes tuples and complex numbers with Python's YAML tags, and lists each link in both directions.

**Fix.** The safe loader knows those two tags and no others. A link may be listed twice with one fidelity.

**Test.** `test_inputs_are_read_as_netqasm_writes_them_and_logs_outlive_a_failure` in tests/netqasm/test_sdk.py.
