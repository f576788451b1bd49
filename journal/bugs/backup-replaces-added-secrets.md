# A backup of the first folder replaced secrets that had been added

**Found by.** A test on real processes.

**How it showed.** Without etcd, a backup exported into the hosts' own folders, and an application that had been added since was locked out. A backup that 0.6.0 had made was not noticed at all.

**Cause.** A copy could export wherever a host ran, and only revocations were compared there. And 0.6.0 writes no anchor.

**Fix.** A copy exports only if the target has the same network file, and no secret that it lacks. A folder without an anchor is a copy if its `credentials` folder was born after its last change.

**Cost.** A backup of 0.6.0 that has not kept its files' dates is still like the original in every way.

**Test.** The last two in tests/runtime/test_later_exports.py.
