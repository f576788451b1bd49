# A holder forgot which request had made an order

**How it showed.** A disk lost an unanswered order, and its retry was admitted and fulfilled. After 256 more orders, both disks went back to the first admission. Look-ups then said `unconfirmed`.

**Cause.** The two admissions have different numbers, and only the request's `submitted` shows that they are one order. The small record of a finished order lacked it.

**Fix.** The record keeps it. The bound on those records is a [limit](../../docs/limits.md#when-both-ends-lose-their-disks) of any bounded memory.

**Test.** tests/virtual/test_admitted_twice.py.
