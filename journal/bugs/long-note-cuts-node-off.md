# One long note cut a node off from its recorders

**Found by.** A test on real processes.

**How it showed.** After a storm of refusals from 7,500 pairs of application and link, no recorder got that node's records again, even after restarts.

**Cause.** All totals of 4 s were one entry of the archive, and so one line of over 8 MiB. The recorder hung up, and was sent it again.

**Fix.** `wire/notes.py` cuts every kind of note into parts of about 32 KiB, both when it is filed and when it is read from a disk that has it whole. The cursor passes an entry only with its last part.

**Cost.** None that was measured.

**Test.** tests/virtual/test_backlogs.py.
