# A receiver that was cut off for long never learnt the outcome

**Found by.** Model-run testing of the outcomes, and seeds 51 and 68 of the draw `forgetful`.

**How it showed.** After the retention time it said `unconfirmed: forgotten` of a fulfilled order. In seed 51 it said
`forgotten` of an order that two old disks had lost.

**Cause.** The archive dropped an order whether or not its receiver had heard the outcome. The client guessed the reason from
how long it had been away.

**Fix.** Each end keeps the filed orders that its client may not have heard the end of, apart from the archive, and answers
`resume` from them. They go once that client has answered a ping, or is known to be dead. `forgotten` is now the node's word.

**Cost.** A ping to each receiver after 64 orders or 32 s. Up to 1,024 records for each application on a link, in memory and
in checkpoints.

**Test.** tests/virtual/test_last_words.py, and both seeds in tests/virtual/test_search_of_lifecycles.py.

**What else was considered.** Keeping the order open until the receiver acknowledges its outcome costs every order a line,
and lets dead receivers fill the link. Filing it again would keep its ID in use.
