# Strangers' TLS handshakes stalled a node

**Found by.** Model-run testing of the guards.

**How it showed.** A process with no credential replayed one ClientHello on 64 connections at a time. At most 1 of 60
sensing orders was fulfilled.

**Cause.** The listener gave each party 8 reads a turn, whatever they cost, and each of the strangers' could be a
signature and a key exchange. A connection that had been reset was read out of turn.

**Fix.** A party's turn ends after 0.5 ms of CPU, and it pays for its time from an `Allowance`, in which long steps are
dearer. Nothing is read out of turn. A client that hangs up while it waits gets no handshake, so a crowd that times out
cannot keep itself out.

**Cost.** Two readings of the thread's clock for each read, about 2 us. After a burst, handshakes get at most about half
of a node's time.

**Test.** tests/runtime/test_turns.py.
