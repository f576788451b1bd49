# Serving before the archive is copied

**Problem.** A catch-up sent the whole archive before the link served. Each 20,000 finished orders so delayed an emptied or moved node by a second, and an
hour of a busy node's orders by half a minute. A take-over should take 5 s. [recovery.md](../docs/recovery.md#serving-before-the-archive-is-copied) has the rules that end this.

## Figures

`python -m benchmarks.emptied_hub` ran real processes on three cores of a busy machine, once for each row. The hub's neighbours had 720,000 orders between them.
One client placed about 50 orders a second with IDs of its own choosing. That is the dearest case, as every link must ask its peer.

| Hub | Every link serves after | The archive is whole after | An order before, median and p99 | An order during the copy |
|---|---|---|---|---|
| 8 links, archive first | 25.7 s | 25.7 s | 6.2 and 15 ms | refused |
| 8 links, archive later | 0.12 s | 158 s | 4.0 and 6.5 ms | 8.6 and 42 ms; all 7,340 fulfilled |
| 48 links and 4 workers, archive later | 0.20 s | 149 s | 4.4 and 9.7 ms | 11 and 26 ms; all 6,620 fulfilled |

The second row is from before the lending end paced the copy too. The price is a longer time in which old orders are on one disk only, and in which the peer cannot move without an operator.
A copy was not measured at a hub's full load.

## Options

These were settled by argument, and then checked by the seed search.

| Question | Choice | Why not otherwise |
|---|---|---|
| Which disks copy late? | Only empty ones, and those that began so. | Any record of an old disk may be out of date, so that end would have to ask even about the names that it has. A planned move back therefore still waits for what it missed. |
| Which archives? | Those of 128 orders or more. | A smaller one takes milliseconds, and is then safe on both disks at once. |
| What if the peer finds damage, or has another history? | The next catch-up sends the whole archive first, as before. | Gaps in a copy that has gaps of its own would be a second mechanism for a rare case. |
| Is a copying end "restarted" in its summary? | No. It has every open order, and so can correct its peer's disk. | Its peer would drop all held qubits whenever the session broke, and a plain restart of the peer would put every open order in doubt. |
| What if the peer loses the uncopied part? | The next epoch begins a new history, and doubts no open order. | In the same history, a disk that later came back with those orders would not be asked for them. |
| Does a lead ask about its follower's orders? | No. The follower has the whole archive, and has looked. | It would cost a round trip, and a place for requests to wait in admission. |
| Is an ID that starts with its client's own checked on other links? | Only if the client does not say `new_id`, as the library does of the IDs that it makes up. At first none was checked, which was [a bug](bugs/two-links-one-name.md#cases-that-were-no-limit). | Each ordinary order of a hub would cost a round trip on every link, for minutes after its start. |
| How is a name asked for? | By a message of its own. | An `Echo` shows that an answer is fresh. A name's absence from old entries never goes stale, and its answer can be large. |

## What nearly went wrong

Reading found these before any test did. Each now has one in `tests/virtual/test_archive_copy.py`.

- **News of an archived order opens it again.** A copying end would have dropped that fact, and still have said that it was synced. The peer now sends the entry first.
- **An automatic move back took a waiting link for one that had never served.** A link can now serve, and wait later because its peer has moved in mid-copy. The former disk would then have been revived though it was old.
- **Copied orders crowded newer ones out of the bounded list of untold outcomes.** They have a list of their own.
- **A worker has marked no name that it has yet to copy,** so the others would not have asked it about a repeated ID.
- **`restore` waits for a neighbour that needs the disk.** The lending end must say so itself, as that neighbour may be on another machine.

A test found one more. A repeat that was refused while the peer was silent made look-ups say `unknown`, with that refusal, of an order that was fulfilled. A link now explains a refusal only if it is sure of the name.

## The search

The search's archives have a dozen orders, so its draw `archives` lowers the bounds until a copy takes seconds. The other draws keep their cases, as tests name their seeds.
Only the last look-ups of a run were checked for a false `unknown`, and now all are. With `Book.may_lack` always false, the first 100 seeds show both a repeat that is served and an order that is forgotten.

About 46,000 fresh seeds ran over all draws, 9,800 of them with workers. None failed because of a late copy: each of the ten that failed does so with the archive sent first too. Three of those moved a node while its link was
removed, which the virtual cluster cannot do. These are the others.

| Draw and seed | Failure |
|---|---|
| `turmoil` 71030364, `moves` 72050784 | An order is `unconfirmed` though its holder runs. |
| `turmoil` 71031028, `archives` 74005096 | A standing order misses more periods than its share predicts. |
| `turmoil --split` 72140328 | One end goes back to two old disks in turn. An order that only the second has is acknowledged, and fails at once as `history_lost`. |
| `archives` 76001651 | A standing order has its first set at the wrong time. |
| `archives` 74004378 | After a cut of 0.3 s, a link refuses patient orders for `delay` for seconds. |
