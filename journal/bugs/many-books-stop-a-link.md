# Thousands of ticket books stopped a link, and then its tickets

**Found by.** A test on real processes.

**How it showed.** With 2,000 books, a power cut failed admitted orders for seconds, and nobody got a new book for an hour. A crowd that hung up stopped the node for a second.

**Cause.** Each `noted` and each closing walked all books, all notices left at once, and cleared doubts counted as open books.

**Fix.** The shelf finds books by client, and doubts by their first pair. Notices go eight at a time. A doubt keeps its unused tickets as a count. Doubts have a bound of their own, and cleared ones go early if they would reach it.

**Cost.** None.

**Test.** `test_cleared_doubts_keep_no_client_from_new_books` and `test_many_notices_come_a_few_at_a_time` in tests/virtual/test_doubts_are_orders.py.
