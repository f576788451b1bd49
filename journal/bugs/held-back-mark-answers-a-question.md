# A mark that left an order out still answered the question

**Found by.** A test on real processes.

**How it showed.** A node was killed just after a short order. While it was down, the running hour had 39 of 40 orders, and was `complete`.

**Cause.** The other end rightly ended its span before an order that only one disk had, but still gave that span as its answer.

**Fix.** Such a span answers no question, so the time after it is `unverified`.

**Cost.** None.

**Test.** `test_an_end_that_leaves_out_an_order_on_one_disk_answers_no_question` in tests/virtual/test_usage_proofs.py.
