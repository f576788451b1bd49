# A condition used a register's old value

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** A role measured into one `RegFuture` in each round, and each correction was that of the round before. Version 0.4.0 got this right.

**Cause.** An earlier fix saved a register's value as its subroutine ended, and put that constant into later conditions. Nothing cleared it at the next `measure` or `add`, and a log line could set it from another outcome.

**Fix.** The constants are gone. Each such future has a register of its own, beyond the usual 16, which the application reads directly. That works because subroutines are never made into bytes. Array entries were the other choice, but the SDK picks its instructions by a future's class, so each use would have needed a patch.

**Test.** `case_futures_that_are_used_again` in tests/netqasm/sdk_cases.py, and the random subroutines, which now reuse, change, log and index by futures.
