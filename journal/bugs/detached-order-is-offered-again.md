# Two receivers were offered a detached order in turn

**Found by.** Model-run testing of the first fixes to the outcomes.

**How it showed.** Neither had called `accept` again.

**Cause.** The node remembered only the last client that had let go.

**Fix.** It remembers each that is still connected.

**Cost.** None.

**Test.** `test_an_order_is_offered_again_to_none_of_the_clients_that_let_it_go` in tests/virtual/test_one_reader.py.
