# A returning receiver stopped its order for good

**Found by.** Model-run testing of the clients.

**How it showed.** It took the order back from a second client, and waited for pairs that were erased.

**Cause.** Any `resume` took the reader's place, and a client followed the node's cursor only when it first resumed.

**Fix.** A client that merely reconnects displaces no other, and one that gets its order back always follows the node's
cursor. A replaced client cannot acknowledge measured pairs away.

**Cost.** None.

**Test.** `test_a_receiver_that_gets_its_order_back_goes_on_from_the_nodes_cursor` in tests/virtual/test_one_reader.py.
