# Holes in the hand-over on the herald

What a review against the grant rules, the ported tests and the seed search found in the first
version, and how each was mended. Most have a script in `tests/link/test_grants.py`.

## Wrong answers

| Hole | Found by | Mend |
|---|---|---|
| A restarted end believed any acknowledgement of a grant that was still open. That closed it in full, so the other end reported pairs that were never made, or the two records parted. | review | The grants that are open at the first catch-up are *inherited*. Requests about their orders wait until they are closed. |
| A holder had heard `complete` but not yet taken its pairs, and both disks went back. Its resumption counted as lacking pairs, so its `fulfilled` was recorded as `failed`. | search | What the holder has *seen* counts. |
| Two old disks close a grant anew, so even their first return can give a stored order another past. A client then got lower pair IDs after higher ones. | search | A client names its last stored pair in every resumption, and passes over pairs whose IDs do not rise. |
| The lead took an order that came by catching up to have its reader at the follower. After two old disks, the receiver of a fulfilled order got new pairs. | search | Only a newly admitted order is presumed to have one. |
| A take-over that acknowledged the last pair was sealed out, as the lead now acts on the acknowledgement at once. | `test_live.py` | The take-over goes first. |
| A client's clock that stepped back was taken for a line that had waited for company, and went unnoticed. | `test_slew.py` | Only a line in the same read can have waited. |
| A cancel that crossed a herald ended as `handover_missed`. | new test | The holder's own cancel is the reason. Someone else's can still end so, which is true too. |
| A late `Keep` let a delivered half time out: 47 of 1,800 sets with 3.5 ms of life, under heavy-tailed delays. | new audit check | The grace covers the way to either end's device. It still rests on a bound for that delay. |

## Needless doubt

| Hole | Mend |
|---|---|
| A running end that met a grant only in a catch-up asked the station, which had never heard of it. | Only inherited grants can have been armed. Any other is fenced at its start. |
| A grant whose arms had not reached the station was in doubt after a restart, as the station could not tell it from one of an earlier run. | A grant names the station's run. That run counts 0 for one that it has neither seen nor can have forgotten. |
| After its node's restart, a holder's lost pairs were all in doubt. | Only a receiver can have had an earlier client. |

## Standing still

| Hole | Mend |
|---|---|
| An end that restarted while its station was dead waited for the count for ever. | After a second the grant is in doubt. |
| An epoch opened when the node had its new session but the station did not yet. A batch or an arm was lost, and the order never moved again. | The hardware counts only once the handshake is confirmed. |
| An end whose bounds on the link's clock had contradicted each other stayed down. | It probes the station, and its sessions do not depend on the bounds. |
| A follower kept one slow round trip to its device, and so a grace of seconds. | It probes while the device seems slow. So does the lead, once the follower reports. |
| A stored order that was sealed with its acceptance on no disk was never announced, so its holder waited for the deadline. | Pairs imply acceptance. |
| A new epoch lost a batch of 4 s, and the next took as long. | An order that outlives an epoch gets a short batch first. |
| A lost verdict cost the receiver 30 ms if the hold was long, though only short holds delay one. | The wait follows the client's rule. |
| The refusal of an order that had waited was not repeated. | The lead probes after it. |

With those, losing both copies of any one message costs at most 7 ms, and a cut of 4 ms at most 10 ms.

## Qubits that the policy took for free

| Hole | Mend |
|---|---|
| A lost pair kept its qubit until T, and a pair that was never sent for its whole hold. | An acknowledgement says again whether another client can have the pairs. |
| A herald that crossed a fence kept its halves until T. | They are held like any others, and freed by the closing or by the other end's acknowledgement. |
| A warm memory stayed full for 200 ms after each epoch, as an end cannot tell its halves from those of a missed herald. | The station names the halves that it never bound. |

Halves that were bound towards an end that was down still wait out those 200 ms, unknown to the policy.

## Left as it is

- A restarted end's bound could come from its surviving client, where the station's count is higher or
  lost. That needs the receiving client's name in every grant, and a wait for it to reconnect. Without it
  a stored order fails if the station bound pairs while both ends were down, or restarted with one end.

## What the search and the audit gained

- Two twists: orders of several grants or sets of over 256, with blows as they go; and a queue of very
  different minimum fidelities beside a key order that takes tolls. The second found the two pasts.
- Applications measure along X as well as Z, so both bits of the Pauli correction are checked.
- `reset_within_hold`: the service ended a delivered half within its hold, with no fault at that memory.
- A pair that was never made may be reported in doubt only if an end restarted, and the other did too, or
  the station restarted or was out of reach for half a second.
