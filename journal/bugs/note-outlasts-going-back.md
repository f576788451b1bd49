# The note of a host's version outlasted going back to 0.4.0 (partly open)

**Found by.** A review of [the start without etcd](../start-without-etcd.md).

**How it showed.** It was found in the code. After going back, 0.4.0 takes on later versions, and leaves the note in `/dev/shm` as it is. This release then started from a restored folder while etcd was down, since that folder was as new as the note.

**Cause.** The note was taken to speak for any folder of its host.

**Fix.** A host that writes the note also makes the empty file `run/noted` in its folder, and the note counts only beside that file. Going back uses a copy from before the upgrade, so that folder and all its backups lack the file.

**Cost.** A host whose folder is deleted and exported anew now waits for etcd, or for `takeover trust-files`.

**What remains, and why.** The restored folder can be one from which this release ran before going back. Take one run in which the host just stops and starts again, and another in which 0.4.0 runs from a copy in between.
That release keeps no record of its versions outside its folder and etcd. So the host finds the same folder and the same memory in both runs, and must start in the first. The steps for going back therefore still delete the note.

**Test.** `test_a_note_does_not_count_after_going_back` in tests/takeover/test_starts_without_etcd.py. What remains is its expected failure.
