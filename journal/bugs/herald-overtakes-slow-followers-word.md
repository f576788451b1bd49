# A follower's orders lost their pairs if its messages to the lead were slow

**Found by.** The seed search, as `standing` 600070014, which failed in 37 of 200 lives.

**How it showed.** Messages from the follower to the lead took 54 ms. The follower's stored orders were told 0.998, and failed as `handover_missed`.

**Cause.** It had been put down to [a spell that the link had not noticed](idle-link-misses-slow-spell.md), but the lead knew the delay. A lead that receives an order arms it after its own sync, and hands the pairs over once it hears of the follower's. The follower's arm reached the station at once, so the pairs expired while its word was on the way.

**Fix.** The lead arms early only if that word should lag behind the herald by less than the margin. None of 200 lives fails now.

**Test.** `test_no_herald_overtakes_a_slow_follower_s_word_by_more_than_its_pairs_last` in tests/virtual/test_retiming.py.

**Not found again.** `hosts --split` 600039414 once failed in 2 of 300 lives. It failed in none of 400 before these fixes, and in none of 1,000 with most of them. Its cause was not traced.
