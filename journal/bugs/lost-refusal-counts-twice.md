# A refusal that was lost with its connection counted twice

**Found by.** a test of a rotation under load, once

**How it showed.** A node had counted one more `not_accepting` refusal than its clients had got.

**Cause.** `rotate retire` closed the requester's connection with a refusal still in it. The client placed the order again, and the node refused it again from the order's record. Only refusals without a record were known as repeats.
In the virtual cluster, one of 40 moments of the cut showed it. The original run was not kept, so it is not proved that this was its cause.

**Fix.** A refusal from a record is not counted if that request has been refused before.

**Test.** `test_a_refusal_that_a_closed_connection_lost_is_counted_once` in tests/virtual/test_rotation.py.
