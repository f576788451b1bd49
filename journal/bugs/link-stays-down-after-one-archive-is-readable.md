# A link stayed down after one of two archives could be read again

**Found by.** A test of ours in the virtual cluster, and then an independent test on real processes.

**How it showed.** Both ends started with unreadable archives. One disk recovered, and the link stayed `catching_up`.

**Cause.** An end that cannot read its archive asks its peer for all of it. It recorded the peer's gap as its own lack, from position 0, and that outlasted the recovery.

**Fix.** It records the lack only from where its own archive ends. Until it can read that, it still answers for no unknown name, and any holes that it then finds are asked for as before.

**What failed.** We first raised every gap to the end's own position. An end that has yet to copy the archive has such a position too, and then called a lost order `unknown`.

**Test.** `test_one_of_two_unreadable_archives_is_enough_once_it_can_be_read` in tests/virtual/test_disk_trouble.py.
