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

**Test.** tests/client/test_interrupts.py interrupts a delivery, and the placing of an order, at each of the library's lines in turn.
