# A standing order missed every period after another order

**Found by.** The seed search: `turmoil` 23755 and `standing` 8400705. `removal` 30298 and `lifecycle` 8240 looked alike.

**How it showed.** A standing order missed all of its undisturbed periods, from some time after a restart until its end.

**Cause.** The restart was a wrong guess. A slow reader had given the order a margin of 134 ms. Another order then left the
memory warm with a cut-off of 89 ms. Each turn found the only qubit taken by a half that it could not use, and that
outlasted the turn. Its share assumes an empty memory at worst, but the station dropped only halves from a longer cut-off.

**Fix.** When a turn raises the cut-off, the station drops the halves if some are reset too soon for it and the rest make no set.

**Cost.** Such a turn loses the few halves that it could have used, and two messages go to each end.

**The other two seeds** have other causes.

- In `removal` 30298 the audit was wrong. A removed link had failed the order while its holder was dead. With no verdict on
  record, periods were owed until the deadline. They now end at the removal, if an end was told `no_such_link`.
- In `lifecycle` 8240 the search lets a client list 2 lost runs, and starts to settle them at 2. A client with a full list gives
  up good sets until a settlement, which takes about two periods. The real bounds are 150 and 128, and with them the seed passes.
  It stays an expected failure, as the audit does not know the bounds.

**Test.** tests/virtual/test_missed_periods.py.
