# Teaching the search what users and operators do

100,000 seeds had found almost none of the bugs of 0.2.0, because no seed closed a client, used an ID again, removed a
link or failed a read. Three draws now do. They are separate, so older seeds mean what they did.

| Draw | Seeds | Failed | What |
|---|---|---|---|
| `lifecycle` | 400 | 1 | An archive file that cannot be read at the start counts as damaged. If the peer has lost its disk, both say `unknown`. |
| `removal` | 200 | 37 | False voids, pairs at one end that are never voided, a client's own order taken for another's, needless `unconfirmed`, and orders forgotten beside one old disk. |
| `forgetful` | 120 | 2 | `unconfirmed` for a receiver that was away, and before the deadline after two old disks. |

Eleven of those seeds are expected failures in tests/virtual/test_search_of_lifecycles.py. The audit lets a removal fail
open orders as `no_such_link`, and cost both ends their held qubits, as a restart does.

## With a fix taken out

- A failed read gives no bytes, as in [read-error-at-start-drops-outcomes](bugs/read-error-at-start-drops-outcomes.md):
  found by seeds 2, 11 and 35. A test keeps that so.
- Closing fails every held order, as in [closed-then-fulfilled](bugs/closed-then-fulfilled.md): **not found** in 397
  seeds. That bug needs a close while the node is down and then a repeat of the ID, and the player takes a closed order
  as done. The draw `closing` was added for that, and finds it within 40 seeds. A test keeps that so.

A second client repeats only orders that have ended, within the retention time. Two live clients of one order, and
namesakes, are still not drawn.

## Excuses

A late take of pairs no longer counts as an outage of its link: 900 mixed seeds pass without that. They also pass without
the 2 s for noticing a slowdown, but that stays while its bug is open. tests/virtual/test_excuses.py holds four other
allowances to the letter, as expected failures.
