# 2,000 blocking clients in one process did not all reconnect

**Found by.** A run on separate machines (separate-machines.md).

**How it showed.** With 2,000 blocking clients on TLS and three cores, the process used 25 s of CPU while its main
thread slept for 4 s with the node down. On two cores, only half were back 33 s after the node's start.

**Cause.** There were two. Each client had a thread, and all woke when the node went and contended for the interpreter's
lock: the last heard of the loss after 14 s. With that mended, only 107 were back after 20 s. The node greeted the oldest
in line, who was about to give up, and sent a handshake that it had begun to the back of the line.

**Fix.** A process's blocking clients share 32 threads. A node finishes the handshakes that it has begun, and then begins
the newest. All heard of the loss within 1.2 s, and all were back 35 s after the node's start, on three busy cores. That
is the pace of the node's allowance for strangers: connecting them one by one took 36 s.

**Cost.** Past 32 clients, a slow `on_event` delays the clients that share its thread, and their calls.

**Test.** tests/client/test_shared_threads.py and tests/runtime/test_crowds.py.

**What else was tried.** Spacing a process's redials of one node by 2 ms did not help. Nor did sending a client that
wakes late to the back of that line, or letting only 8 threads dial at a time: they still all woke at the loss.
