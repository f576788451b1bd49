# One application's new connections failed others' orders at a hub

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** One application connected, accepted 256 senders and hung up without a pause. Of another's 40 incoming orders, 9 to 28 were admitted and failed.

**Cause.** The streams between workers filled with the first application's `accept`s. A receiver's first order on a worker needs a lane, and the request for that waited behind them.

**Fix.** A stream now holds at most four bulletins, each with a bounded share of every application's `accept`s: see [streams-between-workers.md](../streams-between-workers.md). The time that a worker spends on bulletins is still not charged to the application.

**Test.** `test_one_applications_accepts_do_not_keep_anothers_waiting` in tests/virtual/test_stalled_workers.py.
