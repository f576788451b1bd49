# The search waited for ever for a killed worker

**Found by.** Model-run reading of the code.

**Cause.** `multiprocessing.Pool` replaces a dead worker, and never runs its seeds again.

**Fix.** The search shares the forecast's pool, which raises if a worker dies. The command says so, and exits 2.

**Cost.** None.

**Test.** `test_the_command_ends_if_a_worker_is_killed` in tests/virtual/test_search_of_lifecycles.py.
