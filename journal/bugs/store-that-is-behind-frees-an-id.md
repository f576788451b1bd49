# A store that was behind freed a billed ID after a restore

**Found by.** A test on real processes.

**How it showed.** Both ends were restored, and their station restarted. A store that was behind or new answered, while its twin was away. A repeated ID made a second order, and look-ups called the first unknown.

**Cause.** A store counted as sound unless some witness had more, so the only witness vouched for itself.

**Fix.** One store speaks for all only once the loss is [bounded](../bounded-losses.md).

**Cost.** After a loss of both disks and the station's memory, own IDs wait for an absent twin unless the other recorder has followed the link throughout.

**Test.** Most tests in tests/virtual/test_known_losses.py.
