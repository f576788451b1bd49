# A revocation without etcd named only the tokens that its folder knew

**Found by.** A test on real processes.

**How it showed.** In a folder from a backup, `app renew` said that each node refused the token, which worked on.

**Cause.** The nodes were told digests, and the backup lacked the live one.

**Fix.** The command also names the application, and tells every node in its scope. A node revokes all of that application's tokens. A warden confirms only if it has no live one, and revokes none by name, since its notices can be replayed.

**Test.** `test_a_token_that_the_folder_does_not_know_is_revoked` in tests/takeover/test_restored_folder.py.
