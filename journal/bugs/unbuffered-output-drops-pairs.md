# The commands dropped pairs from unbuffered output

**Found by.** Model-run testing of the clients.

**How it showed.** After Ctrl-Z, `entlink order` exited 0 with 1,250 of 10,000 pairs written.

**Cause.** An unbuffered `sys.stdout` drops the rest of a short write.

**Fix.** The printer writes bytes to the descriptor until all are taken, and waits on one that does not block. After a
failed write it prints and acknowledges nothing more.

**Cost.** None.

**Test.** `test_a_line_is_written_whole_however_little_each_write_takes` in tests/client/test_connectors.py.
