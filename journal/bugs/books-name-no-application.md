# A new application was given the restored orders of a removed receiver

**Found by.** A test on real processes.

**How it showed.** After a power cut, an application that had taken a removed one's name got its notice, look-ups and rows. And a receiver's own rows lacked an order that was restored as failed.

**Cause.** A ticket book had only its receiver's name. The receiver's end added the ID of whoever had that name when the order was restored, and only if it was fulfilled.

**Fix.** A book has the receiver's ID, and is not used until both disks have that. The follower supplies it for a lane's first book, and later books inherit it. Every restored order is accepted in that ID's name. The receiver's end has a book closed when its application is replaced.

**Cost.** A lane's first book takes one more sync at the lead, if the follower receives its orders. A book that 0.6.0 left open still goes by the name.

**Test.** `test_a_namesake_of_the_receiver_learns_nothing` and the two after it, in tests/virtual/test_doubts_are_orders.py.
