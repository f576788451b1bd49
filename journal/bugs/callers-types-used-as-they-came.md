# The library used a caller's enums and NumPy numbers as they came

**Found by.** A test on real processes.

**How it showed.** With a peer from a `(str, Enum)`, every short order was refused as `id_in_use`. Small NumPy integers also overflowed, as a timeout or a standing order's period.

**Cause.** The library checked a plain copy of each request, and then went on with the caller's objects. An enum is formatted by its name, so the ticket named another peer.

**Fix.** Each call turns its arguments into plain texts and numbers, and orders and questions go on with the checked copy.

**Cost.** About a microsecond for each call.

**Test.** tests/client/test_callers_types.py.
