# Ctrl-C lost a blocking client's verdict

**How it showed.** Of 220 interrupts that were aimed into blocking calls, 6 lost a verdict. The order was then `unconfirmed` for everyone else.

**Cause.** A blocking call runs the session in the caller's thread, where Ctrl-C can strike between any two instructions. Lines were lost between the outbox and the socket.
An order could also have its outcome, and not yet owe its verdict.

**Fix.** After an interrupt under its lock, the client finishes what follows from a delivery or an outcome, sets its timers anew, and hangs up. A new connection is always told the whole state, so it
does not matter how much had been written. Releases are no part of that state, so those of the last write are repeated. An order that was placed and never returned is abandoned. An interrupt while a call waits, which is the usual case, costs nothing.

| Other option | Why not |
|---|---|
| Lines stay in the outbox until they are written. | An interrupt just after `send` loses its count, and it does not mend a half-done step. |
| The library defers signals during a call. | It would have to replace the program's handlers, as a blocked signal goes to another thread and still raises in the main one. |
| The client's thread makes every step. | A delivery would then wait for the interpreter while the application computes. |

**What the first fix missed.** Its test gave the order up right after each interrupt. A program that read on met three more faults.

- Pairs had left the line, but their expiry stayed as the order's timer. The client's thread then spun under its lock, so no order had an outcome and `close` hung. One of 103 aimed interrupts did that. The stream
  now derives its position and its expiry from the line again.
- A `resume` that had been sent stayed open with no reader. It could not be repeated, and `close` would have cancelled the order. It is now detached.
- A half-done `detach` made `close` fail before it had sent anything.

**Test.** tests/client/test_interrupts.py interrupts a delivery, and the placing, resuming and detaching of an order, at each of the library's lines in turn.
