# One ID made two orders at a hub

**Found by.** A test of real processes against the manual.

**How it showed.** A JSON client reconnected, and used an ID again with another peer. One process refuses that as `id_in_use`, but a hub admitted it.

**Cause.** Workers did not check an ID that began with the client's own, as long as such IDs counted upwards. They counted afresh on each connection.

**Fix.** Every ID is compared with the other workers' marks, and the counting is gone. A name now has two cells in a table of twice the size. With one
cell, an hour at the peak would have made half of all orders ask another worker.

**Cost.** A worker's table takes 8 MB in place of 4. By calculation, 7% of orders ask another worker after an hour at 2,000 orders a second.

**Test.** tests/virtual/test_workers.py.
