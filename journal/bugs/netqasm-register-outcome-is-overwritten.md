# An outcome in a register was overwritten

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** An outcome took another subroutine's value if it was used as an index, as an angle, as the target of `add`, or after a flush that did not block.

**Cause.** Every subroutine begins again at M0, and the earlier fix covered only two uses of an old register.

**Fix.** Each future has [its own register](netqasm-condition-uses-a-registers-old-value.md). A future that stands for a number is read as its instruction runs. The SDK refuses an angle that has no value yet.

**Test.** `case_futures_that_are_used_again` in tests/netqasm/sdk_cases.py, and the random subroutines, which now reuse, change, log and index by futures.
