# A crowd of TLS applications is slow to come back

**How it showed.** Of 3,000 applications with TLS, about 1,900 were back 30 s after their node's restart, while the node used under half a core.

**Cause.** There are at least three, counted on three cores of a busy machine.

1. A handshake took 2.3 to 2.7 ms, and strangers pay about 2.8 times that from their allowance. So 3,000 need about 20 s at best.
2. A client gives up after 3 s, which it can spend in the kernel's queue. The listener looked for a hang-up only once a connection was in its
   own queue, and served the newest first. So it picked exactly those that it had not yet looked at.
3. In one run, about 800 clients that were already back lost their connections again. That was not traced.

**The fix of the second.** The listener watches for a hang-up from the start, and such a connection gets no handshake.

| | Connections that ended right after their handshake | Back within 30 s |
|---|---|---|
| Before | 0, 424, 1,073 | 3,000, 2,649, 1,825 |
| After | 14, 26, 163 | 3,000, 3,000, 1,473 (the third cause) |

**What failed.** A first fix tested for the hang-up but did not ask the kernel for it, and so did nothing. Three runs passed with it all the
same, and only the quick test showed that. Runs differ so much that the table is weak evidence.

**The fix of the first.** Up to three side threads answer the greetings, since OpenSSL runs without the interpreter's lock. A handshake
then holds up no turn, and is not charged to the strangers' allowance. On 23 cores that other work kept about half busy, all 3,000 were back
after 4, 12 and 8 s. In turn with the last two, the old code took 25 s and over 30 s. On five full cores the new code took 27 s. There the
applications' own halves of the handshakes, 3 ms each, compete with the node. The third cause was not looked for again.
Later, on nine cores that were mostly idle, all were back after 7, 7 and 8 s, counted from half a second after the kill.

**The third cause, looked for again.** Ten runs on three cores counted every client's lost connections, until at least 25 s after the wait for their return had ended. No client that was back lost its connection.
The node shared those cores with the 30 programs, and in six runs only 1,300 to 2,300 were back after 30 s. One of those runs was followed further, and had all back 10 s later.

**A wrong guess.** An Ed25519 certificate in place of P-256 changed nothing. The time goes into the key exchange, because this machine's OpenSSL
configuration prefers P-384, for which OpenSSL 3.0 has no fast code. The node leaves that choice to its machine.

**Test.** tests/runtime/test_turns.py.
