# A repeated ID made a second order after both disks were lost

**Found by.** A test on the virtual cluster.

**How it showed.** A new client repeated the ID of a fulfilled order, which only the stores had. It got a new order, and both were billed. Two old disks did the same.

**Cause.** No order may wait for a store, so none asked one.

**Fix.** A store that is ahead of the disks sends digests of the link's last 65,536 IDs with its answer. An order with one of those is a repeat, and is answered from the store. [The rest cannot be mended](../milestones.md#what-cannot-be-mended).

**Cost.** Up to 512 KiB at each end of such a link, for the retention time. An ID that has expired meanwhile is refused once, as `catching_up`.

**Test.** `test_a_repeated_id_gets_the_order_that_only_a_store_has` in tests/virtual/test_witnesses_of_old_disks.py.
