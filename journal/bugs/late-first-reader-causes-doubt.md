# A receiver's first client was taken for a successor

**Found by.** the independent check, as a breach of its rule 1.16

**How it showed.** A receiver's node restarted, and learned of a stored order before its client was back. After a second restart, the pairs that this client had surely missed were void and in doubt.

**Cause.** Any client that was seated after the admission counted as a successor, even of an empty seat. A successor's word proves no loss.

**Fix.** The seat says whether it is the first. It is if no client is on record, no pair is committed, no grant is left from an earlier process, and one end has kept running.

**Test.** `test_a_void_is_sure_if_the_receiver_only_ever_had_one_client` in tests/virtual/test_needless_doubt.py.

**What else was considered.** The generation 0 would have needed no new field. But a lost disk can hold another client's seat of that generation. If the disk returned, that seat could win the merge, and its client could then void, as surely missed, pairs that the other had.
