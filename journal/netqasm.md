# Running NetQASM applications

**Problem.** None of the field's existing programs ran on entlink. Most are written for the NetQASM SDK, which expects a
node controller with an interpreter, a processor and a link layer.

**What we started from.** A trial ran the package's 19 example applications on the bare state engine, with perfect pairs and no
network. It showed that the SDK's own interpreter can be reused by overriding a few hooks, and that the SDK has no way to register a back end.
The runner therefore selects the debugging one and replaces two names in `netqasm.sdk.external`. Those hooks are not public, so
the extra is pinned to 2.3.

## Choices

These were settled by reasoning and by the examples. None was timed against its alternative.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do roles run? | As threads of one process | A process each would need our own classical sockets, and a way to tell the receiver its basis. |
| When is a pair made? | When the requester waits for it, one order a pair | One order for a whole request would deliver pairs faster than a `sequential` loop frees addresses, and they would decay in the link's memory. |
| Must the receiver be waiting? | No. Its half moves into its processor, up to eight ahead. | A rendezvous deadlocks a program that creates a pair, and only then tells the other side to receive. |
| Which Bell state is reported? | Always Φ+, corrected on the way in | With raw labels, the SDK corrects a measured pair at the receiver as if along Z, since `recv_measure` does not know the basis. |
| How are measured pairs made? | As stored pairs that both ends measure | A measured order cannot be put in the Φ+ frame for a tilted basis. The price is an order for each pair: 300 took about 10 s on a busy machine. |

## What went wrong first

- `apps/dist_cnot` read a one-qubit state where it wanted two. The other role had closed its connection, and we had released its qubit at
  once. A closed connection's qubits now stay until the role's next connection, or the end of the run.
- `apps/anonymous_transmission` passed once and then gave a fidelity of 0.21, which is the sent state after a Z. The example names its last
  corrections and reads the state without a flush. `get_qubit_state` now flushes. A test of exit codes would have seen neither.
- We expected `apps/bb84` to give both ends one raw key. Its `raw_key` is not sifted, so the test compares the rows with equal bases.
- The SDK's sockets poll every 0.1 s, during which a qubit with the default decay loses half a percent. The runner sets 1 ms.

`qne_apps/dist_cnot` calls `tolist` on None unless the back end is NetSquid, so it cannot run.

## The qlink adapter

A receiver fixes a measured order's bases when it accepts, before it sees the order. So a request with another remote basis is an order for
stored pairs, whose ID carries that basis in 28 characters. Remote state preparation is the same with only the requester measuring.
