# The size of the source, and what could bring it down

## The problem

The Python source outside `lab/` should stay under 74,000 lines. It had 70,398 in 0.5.0, and has 78,839 since the record store, the
applications' IDs and the wishes came. Those were written side by side, so we guessed that much had been written twice, or left dead.

**That guess was wrong, [as it was before](simplifying.md): the search took out 14 lines.** Only fewer mechanisms or fewer features can close the gap.

## Lines by package

`git grep -c '' COMMIT -- 'src/*.py'` counts them. About 12,900 are blank, 7,700 are docstrings and 6,500 are imports.

| Package | db392d99 (0.5.0) | 3644c344 | Change |
|---|---|---|---|
| `records/` | 0 | 2,314 | +2,314 |
| `runtime/recorder/` | 0 | 1,712 | +1,712 |
| `node/` | 9,638 | 10,603 | +965 |
| `wire/` | 3,005 | 3,613 | +608 |
| the rest of `runtime/` | 6,221 | 6,776 | +555 |
| `runtime/config/` | 4,136 | 4,646 | +510 |
| `cli/` | 4,782 | 5,243 | +461 |
| `runtime/takeover/` | 1,216 | 1,563 | +347 |
| `monitor/` | 3,216 | 3,528 | +312 |
| `client/` | 8,658 | 8,860 | +202 |
| `upgrade/` | 1,337 | 1,537 | +200 |
| `link/` | 10,806 | 10,962 | +156 |
| `storage/` | 2,545 | 2,655 | +110 |
| `policy/` | 6,680 | 6,754 | +74 |
| `system/` | 295 | 302 | +7 |
| `hardware/` | 539 | 539 | 0 |
| `netqasm/` | 1,918 | 1,918 | 0 |
| `simulator/` | 2,460 | 2,460 | 0 |
| `station/` | 1,130 | 1,121 | −9 |
| the top level | 62 | 35 | −27 |
| `model/` | 1,754 | 1,698 | −56 |
| **All of those** | **70,398** | **78,839** | **+8,441** |
| `lab/` | 19,232 | 19,918 | +686 |

The record store was expected to replace 1,240 lines with 900. `records/` and `runtime/recorder/` alone have about 4,000, and the nodes' side and the new
commands come on top. So take the savings below as upper bounds.

## The search

We read most of the change outside `policy/` and `lab/`. Scripts then searched the whole source.

| Looked for | Found |
|---|---|
| Runs of five lines that the change repeats | 38 pairs, of which 35 share only their shape. The others are frozen types, and a host's empty methods. |
| Functions with nearly the same tokens | the two clients' wrappers of methods, and bodies of two or three lines |
| Names that nothing reads, and defaults that nobody overrides | public names, hooks of libraries, four parameters, and a stored field that has since gone |
| Paths for old clients and hosts | The redesigns had deleted them. What is left opens stored data, words an error, or is in the documented protocol. |

No coverage was measured, so a branch that can no longer run would have been missed.

## What was cut

- Six messages each had their own way to say "a, b and 3 more". They now use `first_of`, so all of them write 1,000 with its comma.
- A revocation asks its nodes with `ask_each`, and `move` shares the option `--timeout` with the other commands.
- The store's 35 and 128 days, and `HOUR_MS`, are each stated once.
- A station's legacy no longer takes the time, and two other unused parameters went.
- The stored fields that hold an application's ID are now `app_id` and `receiver_id`, and not `generation`. They are stored by position, so no format changed.

| Left alone | Why |
|---|---|
| `patient`, `hurry`, `settles` and `Report.wire_version`, which nothing acts on | The client protocol documents them. |
| A base class for the hosts' empty methods, and one loop for asking all recorders | Each saves about five lines, and the loops word their failures differently. |

## Larger removals

The sizes of files are measured. A saving is an estimate, unless whole files go. None of these is in the product.

### Fewer mechanisms: about 1,350 lines

| Redesign | Files, and their lines | Saves | What users lose | Risk |
|---|---|---|---|---|
| Each host has a key pair, and derives its links' secrets, so none is copied after it has joined. | `secret_marks.py` and both `export.py` go (267). `vault.py`, `rotation.py`, `hosts_keys.py`, `publishing.py`, `custody.py` and `cli/rotate.py` shrink (798). | 450 | `entlink export`. Several hosts need etcd. | Medium. Old folders and etcd's data must be migrated, which adds code. |
| After that, only wardens move parts. | `move_notes.py` (33), 41 lines of `cli/move.py` and `cli/steering.py`, and 32 in 11 files for the drain `until="moved"` | 100 | Moves without etcd, and that kind of drain | Low |
| One rule of sharing: a flow that is over its share gets in only while modest flows have the slack. | `blame.py`, `room.py` and `shares.py` (705) | 500 | On 40 overloaded mixes a draft's goodput was 0.945, where 0.5.0 had 0.961. Modest flows got 95% of their orders, and not 91%. | High. The draft failed 10 of 53 tests of fairness, as it ignored held qubits and turns between floods. |
| A node's limiter drops the machine's signal of lateness. | `link/load.py` and `link/capacity.py` (531) | 150 | Nothing, if it works | Medium. A prototype met no faults or hubs. |
| `resume` names the seat that it replaces, so no node compares clients' clocks. | 13 uses of `made_from` and `claimed_at`, and the wait for a `pong` | 150 | A take-over needs one more round trip. | Low inside, but programs that speak the documented protocol must keep working. |

One calendar could replace about 500 of the 630 lines in `reserve.py`, `hoards.py`, `holding.py`, `booking_admission.py` and `standing_admission.py`. It brings windows
and limits with it, so expect no saving. A flat path for ordinary orders would add about 600.

### Fewer features

| Feature | Files | Lines | What users lose | Risk for the rest |
|---|---|---|---|---|
| NetQASM | `netqasm/`, `cli/netqasm.py` | 2,054 | That SDK's applications no longer run. The client's own programs stay. | None, as only its command imports it |
| qlink | `client/qlink*.py` | 533 | The adapter for `qlink-interface` | None. While NetQASM stays, it needs 106 of these lines. |
| Groups | `client/groups/`, `calls/groups.py`, `calls/rounds.py`, `leg.py`, `service/choices.py` | 1,317, and branches elsewhere | Sets on several links at one instant, and the GHZ example | Medium. Stored terms and the protocol name rounds. |
| Hubs' workers | `node/workers/`, `runtime/workers/`, `cli/workers.py` | 3,041 | One process served [23% of `exchange`, and eight 99.9%](workers.md). | Medium. Some of `ledgers.py` must stay, to merge old disks. |
| Serving before the archive is copied | `archive_copy.py`, `deferral.py`, `inquiries.py`, `cli/copies.py` | 423, and 62 lines in 19 files | An emptied hub [waits 26 s, and not 0.12 s](late-archive.md), unless the store answers for old names. | High. It decides when an ID is new. |
| IDs that are unique across a node's links | `workers/names.py`, `workers/marks.py` | 196 | Every order's name changes. | High |
| Pinning to CPUs | `affinity.py` | 202 | [Two points of `fleeting`'s orders](cpu-affinity.md) | Low |
| Disk formats 1 to 3 | `released.py`, `conversion.py`, `sqlite_archive.py`, `reservations.py` | 694, less the 15 types that format 4 shares | Disks of 0.3.0 and earlier must first go through 0.5.0. | Low, but it ends the promise that every release's data opens. |

## What would reach 74,000

All five redesigns together leave about 77,500 lines. **No set of them reaches 74,000.** One way on also gives up NetQASM, qlink and groups, which
leaves about 73,600 before anything new is added. That breaks programs of 0.5.0.

Two steps would only change the count. NetQASM and qlink could be a distribution of their own (2,587). The lab's seven files in `cli/` (542) and the
simulated disk `storage/memory.py` (253) could move into `lab/`. Neither leaves less to maintain.

## Release 0.6.0

The source has about 84,900 lines. Tickets, windows, limits, waiting and the control plane came after the count above, and no feature was given up.
So the limit is missed by 10,900 lines, which is more than all the removals on this page would save.
