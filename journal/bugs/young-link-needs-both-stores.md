# A young link's look-ups needed both stores after a power cut

**Found by.** The seed search.

**How it showed.** A link lost power in its first second, while one store was away or slow. Look-ups of an order that never was said `catching_up`.

**Cause.** No witness had a milestone yet, so the link looked like one with emptied disks.

**Fix.** A recorder that has [followed the link](../bounded-losses.md) from its first span speaks for both.

**Cost.** None.

**Test.** Seeds 46 and 910237 in tests/virtual/test_rare_seeds.py.
