# The qubits of a program that was given up lived on

**Found by.** Two independent tests, of the clients and of the core, on real processes.

**How it showed.** About 100 programs timed out or were cancelled together. The application repeated `move` and `x`, and got no error. The X had been done twice, so its bits were wrong.

**Cause.** The client marked only the handles that the program had, and sent one release whose answer it never read. Those releases doubled the queue, so the node refused the later ones.

**Fix.** The client keeps the names until a release of them has been done, and repeats a refused one. They count as gone in its programs meanwhile. It also releases the halves that the program was to move. That alone would not help an application that closes its client and tries again with another. So the node gives releases four times the room, and never refuses one for having waited.

A node that never refuses a release was the first idea. It would need a queue without a bound. A client that ends while it is cut off cannot tell its node anything, so its qubits stay until `hold_s`. No fix is possible there. In one run, a client makes a qubit, is cut off, gives up an `x` that is lost, and ends. In another it does the same without the `x`. The node sees the same bytes in both, and in the second it must let another client use the qubit.

Calling the qubit gone in both runs would be true, but no rule can pick such qubits out. We did not build one that frees those of a client whose connection breaks. A cut need not break the node's end of the connection,
and the lost program may be the first in which that client names the qubit. The node would have to hear from every client of the application before each program, even from those that it cannot reach.
A program that was given up did happen once or not at all, and its own client was told that the qubits are gone. Only that client can pass this on.

The same reading found three more mistakes. A credential that was withdrawn during a program raised `Denied`, which says that nothing was done, and now raises `NodeUnreachable`. The releases were dropped if 1,024 calls were waiting. One thread could use its answer before another had passed on which qubits were spoilt, and now waits for that.

**Test.** tests/virtual/test_random_programs.py runs the library's programs on the virtual cluster, and compares each answer with a density matrix of its own. It fails without the fix.

## A qubit is its client's

The argument above holds only while any client may use any qubit. Now a qubit belongs to the client that last named it, until that client passes it on. The node then need not know whether a program was lost.

| Option | Verdict |
|---|---|
| Pass it to a named client. | It is the tightest, but a program cannot leave a qubit to its own next run. |
| Pass it on, and make the taker claim it in a program of its own. | It costs a trip, and halves in a link would still be open to any client. |
| **Pass it on to the next client that names it.** | Chosen. If that client's first program is lost, a third can take the qubit, but it then knows that nothing was done to it. |

A `pass_on` must not overtake a program that is later given up, nor follow one that has spoilt its qubit through a CNOT. So the library waits for the answers to all its earlier programs, and sends a release in its place if anything in it counts as gone.
tests/virtual/test_passing_qubits_on.py has those cases.
