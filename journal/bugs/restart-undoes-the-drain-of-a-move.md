# A node that restarted before its move served again

**Found by.** It was a known issue after the earlier fixes to moves and take-over.

**How it showed.** After `entlink move`, the node restarted on its former host, and pairs that were unsaved when it then left were lost.
Without etcd that took a full disk or a power cut. With etcd it took a write that etcd held up.

**Cause.** The node's note of the move needed a block of the disk, was not synced, and failed silently. With etcd there was no note,
since a warden used the same drain for a return, which a restart must end.

**Fix.** The note is an empty file in a folder that exists already. The node syncs it, and answers with an error if that fails or takes
over 2 s. Without etcd, `move` then refuses unless it is forced. With etcd the node leaves at once, so the move goes on. A warden asks
for `until="restarted"`, which leaves no note.

**What remains.** With etcd, the old loss needs three faults together: a disk that fails to take the note, a held-up write, and a restart.
Refusing such a move, as without etcd, would end the loss. We have not done so, since a failing disk is a common reason to move, and `--force` also skips the checks of the destination and the wait for the copy.

**Test.** tests/takeover/test_planned_moves.py.
