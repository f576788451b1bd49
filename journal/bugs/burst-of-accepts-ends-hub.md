# A burst of `accept`s ended a hub

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** One application sent an `accept` of 256 long senders on each of 1,400 connections. The hub exited within a second.

**Cause.** A home copied each `accept` into its bulletins faster than the other worker read them. At 16 MiB the listener dropped that stream as if it were a slow client's, and the worker took this for the other's end.

**Fix.** No stream that a worker has dialled is dropped, and bulletins have a window. A bulletin takes about 256 senders of each application, and the rest wait for their `ok`. [streams-between-workers.md](../streams-between-workers.md) has the design.

**Tests.** tests/runtime/test_worker_streams.py, and `test_one_applications_accepts_do_not_keep_anothers_waiting` in tests/virtual/test_stalled_workers.py.
