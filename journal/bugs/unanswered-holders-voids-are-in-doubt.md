# Voids were in doubt although the holder never heard of its order

**Found by** the independent check 1.18.

**How it showed.** A measured order's holder was paused from its request until after its deadline. It reported every pair lost, and the receiver's voids were in doubt.

**Cause.** A node [doubts every loss of measured pairs that it has sent](sure-void-of-pairs-that-were-had.md), since the client may have had them before.

**Fix.** A client whose order had no answer hands nothing over. It already said so with `submitted` in `resume` and `verdict`, and now does in `ack` too. The node believes it if the order has had no other client, and this process has seen all the pairs in question.

**Test.** `test_a_void_is_sure_if_the_only_holder_gave_up_before_it_heard_the_answer` in tests/virtual/test_needless_doubt.py.
