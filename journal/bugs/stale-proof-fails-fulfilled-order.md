# A removal made a fulfilled order `failed`, by a proof that was out of date

**Found by.** The seed search: `removal` 16010842.

**How it showed.** The holder had `fulfilled`, and died with its node before that was recorded. The link was removed meanwhile. The
receiver was then told `failed: no_such_link`.

**Cause.** The restarted end cannot know that the seal was safe, so it abandons the order and doubts it. That is meant to leave
the outcome to the holder. But the record noted that the order had been seen short, which counted as proof of a failure. In the seed
the note came from the station's counts from before the order began. It also comes from any restart of both ends while the order runs.

**Fix.** That note proves nothing about an abandoned order that has all its pairs. Of an abandoned standing order, only the timetable
as it is now does.

**Cost.** With its holder gone, such an order is `unconfirmed`.

**Test.** `test_an_order_that_was_once_short_is_not_failed_after_its_fulfilment`, and the test after it, in
tests/virtual/test_last_words_of_removed_links.py.
