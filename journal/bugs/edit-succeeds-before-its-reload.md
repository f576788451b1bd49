# An edit succeeded although a node served as before

**Found by.** It was a known issue.

**How it showed.** `entlink app limit` exited 0 while a node could not reload.

**Cause.** The command waited only for nodes whose secrets had changed, as wardens reported nothing else.

**Fix.** A supervisor notes the version that last changed each part's excerpt, and a part tells which it has taken on. The warden reports those that are behind, and every edit waits for them. Waiting only for those that its own version concerned let the repeat of a failed edit succeed.

**Cost.** A warden asks each concerned part after a version, and writes its report once or twice more. An edit fails after 30 s if such a part is paused.

**Test.** `test_an_edit_of_no_secret_succeeds_only_once_it_holds` in tests/takeover/test_etcd_faults.py.
