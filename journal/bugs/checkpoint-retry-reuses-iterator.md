# A checkpoint's second try could have had no records

**Found by.** A review of release 0.4.0's code.

**How it showed.** It did not, as the first try never reached the records in that case.

**Cause.** Both tries read one iterator.

**Fix.** Each try asks for a fresh snapshot.

**Test.** tests/storage/test_one_writer.py fails checkpoints at every step, and compares what a start finds.
