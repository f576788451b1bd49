# Open: 2,000 blocking clients in one process are slow to reconnect

**Found by.** A run on separate machines (separate-machines.md).

**How it showed.** With 2,000 blocking clients on TLS and three cores, the process used 25 s of CPU while its main
thread slept for 4 s with the node down. After the node's start, that thread did not get through a count of the clients
in 30 s.

**Cause.** Probably the interpreter's lock. Each client has a thread, all wake when the node goes, and each that waits
for the lock wakes every 5 ms to ask for it. This was not profiled.

**Fix.** None. The blocking clients of a process would have to share one thread, as asyncio clients do.

**Cost.** None.

**Test.** None.

**What else was tried.** Spacing a process's redials of one node by 2 ms did not help. Nor did sending a client that
wakes late to the back of that line. The figures above are with both, and both were taken out.
