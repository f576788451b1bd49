# An empty memory was taken to be held

**Found by.** Model-run testing of the core.

**How it showed.** An idle link refused orders as `qubits` for 30 s.

**Cause.** The follower's `Freed` overtook the lead's own herald, and was dropped.

**Fix.** The lead keeps such a release for a second, and applies it when the herald comes.

**Cost.** None.

**Test.** tests/policy/test_held.py.
