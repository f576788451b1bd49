# A copy of a new folder denied a billed order

**Found by.** A test on real processes.

**How it showed.** A lost host was set up again from a copy of the folder that `init` had written. While the stores were late, a look-up of a billed order said `unknown`.

**Cause.** The copy had the [notes of a first start](new-network-doubts-unused-ids.md), so its nodes took their links for new.

**Fix.** A note counts only if it is the original, which is told in the same way as the [first folder's anchor](copied-first-folder-exports-old-secrets.md). A copy's nodes wait for the stores, as exported ones do.

**Test.** `test_no_copy_of_a_new_folder_vouches_for_a_first_start` in tests/runtime/test_first_start.py.
