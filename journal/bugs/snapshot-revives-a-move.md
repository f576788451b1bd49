# A snapshot of etcd revived a move that was called off

**Found by.** A test on real processes.

**How it showed.** After etcd was restored from a snapshot that was taken during a move, the host moved the node with no command.

**Cause.** Calling a move off makes no version, and a host notices a restored etcd only by its versions.

**Fix.** A host keeps the IDs of the last 1,024 wishes that it has seen end, and withdraws one that returns. It cannot know a wish that it never saw.

**Cost.** One small write when a wish comes, and one when it goes.

**Test.** `test_a_wish_that_was_called_off_does_not_return_with_a_snapshot_of_etcd` in tests/takeover/test_wishes.py.
