# A failed read at a start emptied the disk

**Found by.** Model-run testing of the disks.

**How it showed.** One EIO for each log made a node start empty, in silence, and 1,000 unsaved outcomes were lost.

**Cause.** `Directory.read` gave no bytes for EIO, as for a missing file.

**Fix.** A failed read raises, and is tried three times. A log that still cannot be read stops the start, and is left
alone. Short reads are continued.

**Cost.** A node whose log has a bad sector no longer starts empty by itself. An operator must restore or empty its
folder.

**Test.** The first two tests of tests/storage/test_failed_reads.py.
