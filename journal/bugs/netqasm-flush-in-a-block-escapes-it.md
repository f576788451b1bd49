# A flush inside a block escaped it

**Found by.** An independent test of the clients and connectors, on real processes.

**How it showed.** A condition's body did an X and flushed. The X was done although the condition was false. `get_qubit_state` in a loop had the same effect.

**Cause.** An open block sets the earlier commands aside, so the flush ran the body so far as a subroutine of its own.

**Fix.** Such a flush fails, and says why. A mark heads the pending commands, and any block sets it aside with them. That needs no patch for each of the SDK's eight kinds of block.

**Test.** `test_a_flush_inside_a_block_is_refused` in tests/netqasm/test_futures_and_rounds.py.
