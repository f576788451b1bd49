# An order with `use_within_ms` threw a receiver of 0.1.0 off its node

**Found by.** Model-run testing of the operator's tools.

**How it showed.** The receiver could not decode `incoming`, and dropped about 40 connections, until the order failed.

**Cause.** Its `Terms` forbids unknown fields. The protocol's version had stayed at 1, and nothing told such a client
from a newer one.

**Fix.** A client whose `hello` has no `steady` counts as one of 0.1.0, until it uses a later term.
node/first_release.py leaves later terms out of all that it is sent. The libraries have always sent `steady` since.

**Cost.** A hand-written client of 0.2.0 that leaves `steady` out is treated alike. With the other fixes of this kind, a
refusal takes about 1% more bytecodes.

**Test.** tests/node/test_small_print.py.

**Afterwards.** The independent check's own client left `steady` out, so `run --tunable` broke check 1.8. Nothing in the protocol can tell it
from a client of 0.1.0. It now says `"steady":false`, as the upgrade steps ask.
