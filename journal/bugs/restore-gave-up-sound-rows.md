# A restore gave up a damaged store's sound rows

**Found by.** A test on real processes.

**How it showed.** Rows that were newer than the backup stayed in `damaged.db`, which `status` said to delete.

**Cause.** The damaged file was set aside whole.

**Fix.** The restore then adds each order and note of that file that matches its checksum (records/salvage.py). It finds those beyond a bad page through the key's mirror. The spans stay out, so the bills still name a gap.

**Test.** tests/runtime/test_salvage.py and tests/records/test_salvaging.py.
