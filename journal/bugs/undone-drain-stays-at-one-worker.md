# One worker stayed drained after the drain was undone

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** One operator's `drain` and another's undoing both waited for a paused worker. That worker then refused orders as `draining`, while `inspect` called the hub undrained and `status` blamed the neighbour.

**Cause.** Each worker kept whichever request it read last, and it reads its lanes in any order. The joined report said `draining` only if all workers did.

**Fix.** Only the connection's home judges a `drain`. It writes the wish to its cell in shared memory, with the time when the request was made, and every worker follows the latest cell (`node/api/drain_wishes.py`). A worker also looks there during its housekeeping, in case its lane has failed.
A node of one process has the same rule, also for a link's drain that has no count. A request that a later one has overtaken is answered `busy`. A report says `draining` if any worker does.

**What is left.** If a client on another machine sends `hello` and `drain` together, and both are delayed, the node dates the drain by its arrival. All workers then agree, and report it. Counting the whole wait of the `hello` against the request was set aside unbuilt, as it could refuse that client the undoing of its own drain. An expected failure shows the case. [A later fix](late-drain-beats-its-undoing.md) closed this.

**Tests.** The tests of drains in tests/virtual/test_delayed_requests.py.
