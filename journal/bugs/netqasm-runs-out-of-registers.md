# A sound application ran out of registers

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** Twenty rounds with `loop_until`, `if_nz`, `min_fidelity_all_at_end` or an EPR context failed, mostly with an empty message.

**Cause.** The SDK never frees the registers of those calls, of which it has 16. Nor does it free the addresses of pairs that a context or a `post_routine` has measured.

**Fix.** The builder frees a condition's register, and counts a `loop_until` in a register of its own. It frees the pairs' addresses if the body always frees its qubit. A body that frees a qubit inside a condition or loop keeps the addresses, since a pair may still be there.

**Test.** `test_rounds_use_up_no_registers_or_addresses` in tests/netqasm/test_futures_and_rounds.py.
