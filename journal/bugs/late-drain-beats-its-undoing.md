# A late `drain` beat its undoing

**Found by** an independent test of the fix for the order of drains.

**How it showed.** A `drain` waited in a paused worker, and its client gave up. It drained the hub after another operator's undoing had been confirmed.

**Cause.** The node dated it by the latest time that its `now` could mean. After a long silence, or behind a `hello` that is as late, that is its arrival.

**Fix.** A `drain` that cannot be shown to be later than the standing wish waits for a `pong`. That dates it, and never comes from a client that has left.
The other workers follow the home's decision, so the home asks them again once it has decided.

**Cost.** Such a drain takes one more round trip to its client, and every drain of a hub takes one more between workers.

**Tests.** The last two of `tests/virtual/test_delayed_requests.py`.
