# A rotation of the links' secrets failed stored orders

**Found by.** An expected failure in the virtual cluster's tests.

**How it showed.** A stored order that had been told 0.999 failed if `entlink rotate retire` came while its pairs were on their way.

**Cause.** A session's keys came from the secret of its handshake for good. So withdrawing any secret ended the session, and with
it the epoch and the heralds in flight.

**Fix.** A session is its two challenges, and has keys under each accepted secret. At `switch` the dialer knocks under the new
secret. Once the listener has answered under it, the dialer seals with it, and the listener follows the newest datagram. At `retire`
the old keys are dropped. The session goes on only if this end seals under a secret that is kept, and the newest datagram that it
got came under one. So a part that has only the old secret is shut out at once, as before. Datagram numbers carry on, so no nonce repeats.

**Test.** tests/virtual/test_rotation.py runs the three phases at every part, in each order. tests/wire/test_channel.py has
rotations under loss, an end that lags, and a datagram that was sealed under the withdrawn secret. The virtual fault `rekey` still ends
every session, as other tests and recorded seeds need that. It stands for the withdrawal of a secret that is in use.

**Cost.** One handshake's greetings at `switch`. Between `prepare` and `retire` each datagram passes through one Python call. Doing
that at all times was tried, and broke the budgets of tests/virtual/test_budgets.py.

**What is left.** `retire` also closes the connections of clients that came with an old token, and a stored order whose pairs are on their
way to one can fail. The token must be dead by then, and the client protocol cannot show a new one on an open connection. A client that
connects after `switch` is safe. `test_a_withdrawn_token_fails_no_stored_order` is the expected failure.

What a holder of the old secret put into a session before `retire` is not taken out again, even if it still waits behind a gap in the stream.
