# `restore` ignored the catch-up of a removed link

**Found by.** Model-run review of removals.

**How it showed.** Only in the code: it could say "caught up" before that link had, or replace a disk that it still needed.

**Cause.** A node reported only the links that serve.

**Fix.** It reports each link whose other node is in the network, and `restore` asks those nodes too.

**Cost.** `restore` names a former neighbour that is down.

**Test.** `test_restore_waits_for_the_other_end_of_a_removed_link` in tests/runtime/test_removals.py.
