# An order was fulfilled, and its receiver got nothing

**Found by.** Model-run testing of the clients.

**How it showed.** Its ID had been used before, and forgotten by the nodes.

**Cause.** The client told namesakes apart by their pair IDs, which do not increase across modes or lost disks. It
acknowledged the new pairs as repeats.

**Fix.** Lines carry the stamp at which the order was opened, and both sides compare it.

**Cost.** A JSON client must compare `opened` itself.

**Test.** `test_a_receiver_tells_a_new_order_from_a_forgotten_one_of_its_name` in tests/virtual/test_one_reader.py.
