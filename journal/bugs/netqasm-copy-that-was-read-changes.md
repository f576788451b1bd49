# A copy of a future changed after it had been read

**Found by.** An independent test of the clients, on real processes. Version 0.4.0 does not have it.

**How it showed.** `copy.copy(m)` was read as 1. After another measurement into `m` it was 0, with no error. That took a future in a register, or a copy made before the flush.

**Cause.** Only an array's future kept the value that was read, and only from its own write on. A copy had no write of its own.

**Fix.** Both kinds of future follow one rule, and a copy shares a write that has yet to run. A subroutine that uses a copy whose register has changed since it was read fails, as it does for an entry.

**Not built.** A copy could get its own register. That takes an instruction, which a copy in a callback would put into some later subroutine.

**Cost.** A register's future that has been read no longer follows a loop that is given its register as `loop_register`. We had overlooked that a gate's angle is read with no check, so an independent test of this fix got a wrong bit from such a loop. That subroutine now fails too, and `test_a_gate_takes_no_stale_angle_from_a_register_that_a_loop_counts_in` shows it.

**Test.** `test_a_copy_that_was_read_keeps_its_outcome` and `test_a_subroutine_uses_no_copy_whose_register_has_changed`.
