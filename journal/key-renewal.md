# Renewing a channel's keys by volume

**Problem.** A session ends only when an end restarts, so one AES-GCM key sealed all that an end sent, perhaps for years. The nonce is a
counter and never repeats, but an observer's advantage grows as the square of the blocks under one key: about n² / 2^129 for n blocks.
A channel that sends 10,000 full datagrams a second reaches 2^45 blocks in a year, which is 2^-39. Nothing set a bound.

| Option | Cost |
|---|---|
| End the session after so many datagrams. | A new session drops what is undelivered and makes the ends catch up, so open orders can fail. |
| A key-phase bit, or a greeting as for a new secret. | The ends must agree on when to move on. A sender that is cut off goes on sealing while it waits, so the bound needs a second rule. |
| **Derive the key from the datagram's number.** | One dictionary look-up a datagram, and one HMAC a generation. |

**Decision.** Datagram n is sealed under generation n // 2^20, which goes into the key's derivation. The ends have nothing to agree on, so
loss, reordering, a long cut and a change of secret need no new case. A key seals under 2^27 blocks, which gives 2^-75. A larger
generation would be safe too, but with this one a busy channel renews within the hour, so the path does not lie untried for months.

The native module only divides, and looks the cipher up in a mapping. Python fills that on a miss. This also replaced the native
call that swapped ciphers when the secrets changed.

A forged number makes the receiver derive one key for each secret, which is about the work that a forged greeting causes. The receiver keeps
a key only once it has opened an authentic datagram.

**What is not counted.** Failed forgeries are not limited. Each has a chance of under 2^-121 at this size of datagram, so a million a second
for a century have under 2^-69 in all. A renewal gives no forward secrecy, as every generation comes from the same secret.

**Test.** tests/wire/test_key_renewal.py renews every five datagrams, under loss, replays and a change of secret. The same datagrams leave,
and the ends last hear each other at the same times, as with no renewal.
