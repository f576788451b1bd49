# The ordinary path said `fulfilled` without reading the verdict

**Found by.** A review of release 0.4.0's code.

**How it showed.** It did not. Nobody has found a trigger.

**Cause.** Any safe fact of an ordinary order that had no stamp was taken for its fulfilment. Only `rules.is_usual` kept other facts away.

**Fix.** The path checks the fact's type and verdict, and sends anything else through the general review.

**Test.** `test_only_a_fulfilment_is_told_as_one` in tests/link/test_saved_verdicts.py, which takes that guard away.
