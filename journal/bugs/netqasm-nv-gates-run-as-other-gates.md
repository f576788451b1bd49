# Gates for NV centres ran as other gates

An independent test of the NetQASM runner compiled a CNOT's truth table for NV centres, and got coin flips.

**Cause.** Subroutines were always decoded as vanilla, in which the numbers of `crot_x` and `crot_y` mean `cnot` and `cphase`.

**Fix.** The flavour is taken from the instructions' own types, before they become bytes. NV's controlled turn is a turn between two CZs, and any other flavour is refused by name. Going by the connection's compiler would have missed subroutines that are committed by hand.

**Test.** `test_gates_that_were_compiled_for_nv_centres_do_the_same` in tests/netqasm/test_sdk.py.
