# A half that was given up was not gone

**Found by.** An independent test of the programs' and connectors' fixes, on real processes.

**How it showed.** A broken connection lost a program with a `move` and an `x`. A later program moved and measured that half, and got a bit instead of `QubitGone`.

**Cause.** The client freed unmoved halves with a line that has no answer and is not repeated. Its repeated program of releases did not reach into a link. The random test excused this case.

**Fix.** A program's `release` frees a half of that name in its link too. At a hub it does not wait for the half's worker, since a later `move` takes the same path and so comes after it. To bound that path, a worker must answer once after 16,384 such halves.

**Test.** `test_a_half_is_gone_though_the_node_never_heard_of_its_program`, and the random test without its excuse.
