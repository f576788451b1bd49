# An order's object could not be cancelled at its other end

**Found by.** An independent test of the client's fixes, on real processes.

**How it showed.** A program with a client at each end gave one client the other's object. `cancel` found no such order, or timed out.

**Cause.** The call sent the object's `peer`, which there is the asking client's own node.

**Fix.** The call names whichever end of the object's link is not its own.

**Test.** `test_an_object_names_the_same_link_at_the_other_end` in tests/client/test_namesakes.py.
