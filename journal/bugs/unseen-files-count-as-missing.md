# A file that could not be seen counted as missing

**How it showed.** From Python 3.14 on, `Path.exists` says no on any error. A node that was kept stopped then started if `holds/` could not be read.

**Cause.** About 50 places asked so, among them the marks of a replaced part and of a restored disk, and the search for a disk's logs.
`Path.glob` hides errors on every Python, and `Path.exists` has always hidden a loop of links.

**Fix.** `entlink.system.paths` takes only a missing name for a missing file, and raises any other error.

**Test.** tests/runtime/test_linux.py starts a node whose `holds/` is a loop, which works for root and on any Python. It also reads the
source of the commands, the runtime, the storage and the upgrade for those two methods.
