# One failed read made a look-up say `unknown`

**Found by.** Model-run testing of the disks.

**How it showed.** A fulfilled order was `unknown` if the second of a look-up's three reads failed.

**Cause.** The reads could disagree: one took the order for absent, and the next for undamaged.

**Fix.** The archive keeps its last answer, so one request reads once. A damaged order also counts as a name in use at
the lead.

**Cost.** None.

**Test.** `test_one_request_gets_one_answer_however_often_it_asks` in tests/storage/test_failed_reads.py.
