# A full lane never held up its client

**Found by** an independent test of [the bounds between workers](../streams-between-workers.md).

**How it showed.** One client's requests for a paused worker grew its home by 300 MB in 8 s.

**Cause.** The worker dialled a lane without naming its client, so nobody was held up. The tests of the streams used a stand-in for the worker, which did name it.

**Fix.** The worker names the client.

**Test.** `tests/runtime/test_full_lanes.py` floods a real hub over TLS while two workers are paused, and then expects every answer.
