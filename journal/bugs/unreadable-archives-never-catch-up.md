# Two ends that start with unreadable archives never finish catching up

**Found by.** The seed search: `lifecycle` 15014337.

**How it showed.** Both nodes restarted while their reads failed, for 0.1 and 0.3 s. They began to catch up again once the first disk
worked, and were still `catching_up` at the run's end.

**Cause.** An archive that can be read again marks its links as lacking, which starts another catch-up. The second disk recovered in the
middle of one, after its end had told the peer of the gap. The end of that catch-up then cleared the mark, so the peer waited for a third
that never came. A catch-up also reported the gap as it stood at its last message, so entries that it had already passed over counted as sent.

**Fix.** A catch-up remembers the gap that it has passed over, and reports that to the end. It clears the mark only if it still cannot read
those entries.

**What stays.** An end that starts with an unreadable archive asks for everything, and so takes any gap of the peer's for its own. If only one
of the two disks recovers, the link still waits for the other. That is in the known issues.

**Test.** tests/link/test_broken_catch_ups.py lets a disk recover after every message. tests/virtual/test_disk_trouble.py has the two nodes.
The seed no longer draws this run.
