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

**Tokens.** `retire` also closed every connection that had been opened with an old token, as the client protocol could not show a new one. After `switch`, the node now pings such a
connection every 2 s with `old_token`, and the library answers with `show_token` from its rewritten file. At a hub, only the connection's home judges the token. `test_a_new_token_fails_no_stored_order` and
tests/runtime/test_rotated_tokens.py show it.

Three other ways were ruled out on paper. Reconnecting at a quiet moment has orders refused meanwhile. Having every client watch its file costs wake-ups at all times. A new kind of event, or a new field in `hello`, would break
earlier clients or earlier nodes, whereas both ignore a field of a `ping`.

The library shows the token only if the rewritten file still trusts every certificate that the connection was made with. Otherwise whoever had once stolen a node's key could keep one connection open, and collect each later token on it.

**An old TLS connection.** One that is older than the end of the previous rotation can show no token, so `retire` closed it at an arbitrary moment.
In babe7614, the library redialled at the first such ping that found no stored order open. An independent test of the clients showed that this failed more orders than it saved, so it was undone.
A client cannot see an order that is still on its way to it. Its new connection also had the rotation's two certificates, so it broke again in every later rotation, and not in every second.

These runs had three receivers 4 ms from their node, and eight rotations, on real processes.

| The library | Reconnections in a run | Acknowledged orders that failed, in each run |
|---|---|---|
| It redials after `switch` | 20 | 8, 6 and 9 |
| It waits for `retire` | 12 | 1, 0 and 0 |

So `retire` closes such a connection again, and `test_a_tls_connection_outlasts_two_rotations` is the expected failure.

**An attempt to outlast the break.** In 227df450, a node keeps the pairs that are on their way when a connection closes, and sends them again when the same client resumes.
We broke the receiver's connection during each of 150 orders for 60 stored pairs. The failures fell from 147 to 26, and from 145 to 24 for the requester's connection. The withdrawal of a link's secret failed 25 both before and after.
A search of 1,200 seeds found no harm, but both expected failures still failed, and the remaining failures were not traced. So we kept the rule that a node hands a qubit over once.

**What is left.** A client that has shown no new token, or a part that has missed `switch`, looks just like the thief that `retire` must shut out at once. So their stored orders can still fail, as after any cut.
`test_a_withdrawn_token_fails_no_stored_order` and `test_the_withdrawal_of_a_secret_in_use_fails_no_stored_order` are the expected failures.

What a holder of the old secret put into a session before `retire` is not taken out again, even if it still waits behind a gap in the stream.

## An attempt to keep the session

In the commit "Try keeping a session when the secret that it uses is withdrawn", an end goes on with its session under the secret that is left, and the other end follows if it has that one.
Datagrams under the old secret are still rejected, and their messages are sent again. These are the failures among 150 orders for 200 stored pairs, in virtual time. The two nodes and the station reload one after another.

| What the parts miss | Time between the reloads | As it is | With the attempt |
|---|---|---|---|
| `switch` | 4, 50 and 500 ms | 19, 24 and 84 | 0, 0 and 0 |
| `prepare` and `switch` | 4, 50 and 500 ms | 88, 100 and 150 | 0, 100 and 150 |

It was not kept, for three reasons.

- An end cannot tell a peer that has yet to use the new secret from one that lacks it. So it also keeps its session with the latter, whom `retire` must shut out at once. That broke `test_an_end_that_lags_is_served_until_its_secret_is_withdrawn`.
- While two ends share no secret, their link is cut. Orders that cannot wait for the second reload fail as often as before.
- A node that misses a phase also closes its clients' connections, as it never asked for their new tokens. On real processes, both nodes did so in each of 16 runs. One of those 16 orders failed, and none of 16 with the attempt, which is too few to show a gain.

Keeping the session only for a moment, until the peer has answered under the new secret, might mend the first row. That was not built.
`test_a_new_key_that_every_part_has_fails_no_stored_order` in tests/virtual/test_rotation.py is the expected failure for that row.
