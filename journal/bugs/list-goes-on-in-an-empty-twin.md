# A list went on in an empty twin

**Found by.** A test on real processes.

**How it showed.** A recorder died during `orders --csv`. The list had 5,346 of 7,543 orders, and the command exited with 0.

**Cause.** Only the first store was asked about its doubts.

**Fix.** A command asks each store that it turns to, and fails if that may lack records. A feed that ends names its doubts, and so does each page of an application's list.

**Cost.** Each such page asks the link's ends.

**Test.** `test_pages_go_on_only_in_a_store_that_has_it_all` in tests/monitor/test_pages.py.
