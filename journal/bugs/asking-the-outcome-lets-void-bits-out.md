# Asking for the outcome let void bits out

**Found by.** An independent test of [results that wait for their round](../results-wait-for-their-round.md).

**How it showed.** A sensor got a void set's bits if one task began `group_outcome` before another measured.

**Cause.** One table said both which sets' results must wait and which void sets must be reported. `group_outcome` took the set out of it before the outcome had come.

**Fix.** `group_outcome` only stops the report. The set stays in the table until it has ended or been released.

**Test.** `test_asking_for_an_outcome_lets_no_void_bit_out`.
