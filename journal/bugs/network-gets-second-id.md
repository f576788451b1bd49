# A network could get a second `id`, which its disks refuse

**Found by.** Trying a lead from model-run testing of the operator's tools.

**How it showed.** A file from before 0.3.0 was put back after an edit, and edited again.

**Cause.** Each edit of a file with no `id` drew a new one.

**Fix.** The first is also kept in `network.id`.

**Cost.** One more file in such a folder.

**Test.** `test_an_earlier_releases_file_gets_the_same_id_each_time_that_it_is_put_back` in tests/runtime/test_setup.py.
