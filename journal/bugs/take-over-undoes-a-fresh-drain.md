# A take-over undid a drain that had just been confirmed

**Found by.** checks/lost_hosts, in its first run with drains

**How it showed.** `entlink drain b --keep` said that `b` was drained, and its host was killed at once. `b` admitted orders on its standby.

**Cause.** The command wrote a file, of which the warden told etcd up to 0.25 s later. `stop`, `start` and `drain --undo` had the same gap.

**Fix.** All four wait until etcd has the change. If it does not get it in 5 s, they say that a take-over would undo it. They still succeed
then, as an operator must be able to stop and start a node while etcd is down. They fail if the node has moved without the change.

**Cost.** With etcd, each takes up to 0.25 s longer.

**Test.** tests/takeover/test_holds.py, and H8 of the check.
