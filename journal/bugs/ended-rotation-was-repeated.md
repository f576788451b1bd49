# A rotation in a folder from a backup replaced nothing

**Found by.** A test on real processes.

**How it showed.** All three phases succeeded, and the token from before worked on.

**Cause.** The backup had the file of a rotation that had ended since, so its fresh secrets were those in use.

**Fix.** A rotation is under way only while the secrets hold one of its values beside another, or its last phase has begun. Otherwise `prepare` draws new ones.

**Test.** `test_a_rotation_that_has_ended_since_the_backup_is_not_repeated` in tests/takeover/test_restored_folder.py.
