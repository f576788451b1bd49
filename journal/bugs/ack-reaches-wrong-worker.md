# An acknowledgement reached the wrong worker

**Found by.** A test of real processes against the manual.

**How it showed.** A client repeated a long order's ID with another peer, 256 orders later. Its `ack`s were then dropped, although `sync` said `ok`.
Where two links had orders of one name, an `ack` of one also counted for the other.

**Cause.** The home noted routes from requests, whether or not they were refused. It kept the latest 256, and sent any other `ack` to every worker.

**Fix.** A route comes from the event which says that the client holds the order. It is kept until the verdict, and for 256 orders more. Routing by
the workers' marks would still have reached both orders of one name.

**Cost.** The home searches the events that it relays with one regular expression.

**Test.** tests/virtual/test_workers.py.
