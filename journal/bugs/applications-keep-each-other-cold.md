# Two applications kept each other refused as `cold`

**Found by.** Model-run testing of admission.

**How it showed.** Two applications each needed a warm memory, at different fidelities. They retried in turn, and neither was ever admitted.

**Cause.** Each refusal started the memory afresh for its own fidelity, and so undid what had been begun for the other.

**Fix.** A flow that is refused as `cold` keeps the warmth until it is admitted, or until 2 s after the time at which it was told to
retry. Only other flows' refusals are held off. The two now take turns.

**Cost.** If the first never returns, the second waits that much longer. A link still has one memory, so each is refused about every other time.

**Test.** tests/virtual/test_warm_memory.py.
