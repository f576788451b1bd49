# An interrupted removal could not be finished

**Found by.** model-run testing of the operator's tools

**How it showed.** After Ctrl-C, `apply` said that nothing was to do, and a later `app add` revived a revoked token.

**Cause.** What to remove was the difference from the former network file, which the first run had replaced.

**Fix.** `upkeep.purge` compares the folder with the present network file, before and after each edit. A removal
succeeds if it finds only remains. `apply` reloads even if the file matches.

**Cost.** Each edit reads every credential and keyring several times.

**Test.** `test_a_removal_that_is_interrupted_at_any_step_is_finished_by_running_it_again` in
tests/runtime/test_revocation.py.

**What else was tried.** Purging at `reload` too was dropped: halfway through a copy to a host, it would delete secrets
that had arrived before their network file.
