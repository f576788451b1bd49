# Two applications kept each other refused as `cold`

**Found by.** Model-run testing of admission.

**How it showed.** Two applications each needed a warm memory, at different fidelities. They retried in turn, and neither was ever admitted.

**Cause.** Each refusal started the memory afresh for its own fidelity, and so undid what had been begun for the other.

**Fix.** A flow that is refused as `cold` keeps the warmth until it is admitted, or until 2 s after the time at which it was told to
retry. Only other flows' refusals are held off. The two now take turns.

**Cost.** If the first never returns, the second waits that much longer. A link still has one memory, so each is refused about every other time.

**Test.** tests/virtual/test_warm_memory.py.

## They still did if they ordered seldom

Two applications that each ordered every 6 s, and did not retry, got none of 40 orders. There were three causes, and a fourth for one that did retry.

| Cause | Fix | Served of 40 each, in four seeds |
|---|---|---|
| An order could use a cut-off only within a factor of two of its own. | It may be planned for the higher fidelity that the memory was warmed for. | 36 and 40 |
| The claim lapsed after 2 s, before the flow's next order. | It lasts for twice the flow's pause between orders, up to 30 s. | 12 and 11, where no one cut-off suits both |
| A refusal changed the warmth even if no warmth would admit the order. On a tunable link, that spoilt another application's rounds. | It changes the warmth only if that would help. | The test gets at least 7 of 10, where it got none. |
| A noisy link emptied its memory after 5 s, before the retry that it had named. That retry also came after two whole cut-offs, when a memory that filled at once is stale. | The 5 s count from after the retry, which is after two and a half cut-offs. | The first retry is served. |

Where no cut-off suits both, one memory cannot be warm for both, so they take turns. Those that obey `retry_after_ms` got 35 to 40.
An application that leaves for good can now keep another waiting for up to 30 s, once.
