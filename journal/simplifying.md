# Taking lines out without changing behaviour

## The problem

`link/`, `node/`, `client/` and `policy/` had 20,900 lines in 0.3.0. Named stages, seats and stored reservations were expected
to take out 1,500. They took out few, and with the fixes and features of 0.4.0 the four packages had 23,500. This was a search
of all four for what could go while every seeded trace stayed the same.

**It took out 89 lines.** The guess that much of the code was repeated or dead was wrong.

## How the search went

| Method | Found |
|---|---|
| Reading the four packages whole | the cuts below |
| A search for repeated runs of four lines | the two clients' tables of methods, and signatures |
| `vulture`, and scans for fields that nobody reads and defaults that nobody overrides | public names, names that only tests read, and one unused parameter |
| Coverage of `tests/virtual`, `link`, `node`, `policy` and `client` | 98.5% of the statements run. The other 242 are guards, limits, rare faults and what only a real process calls. One was dead. |

Of about 23,700 lines, 16,000 are code, 3,300 are blank, 2,600 are comments and 1,800 are imports. So the aim was nearly a
tenth of the code.

## What was cut

Each step kept the traces of 10 to 80 seeds of each of the 11 draws.

| Step | Lines |
|---|---|
| The client builds a lost block in one place, not three. Its two kinds of program share a constructor. | −30 |
| A request in the lead's line has one function for its turn, not four. The follower opens an order in one way. | −28 |
| Requests are parked by their link's `End`, so parking needs no protocol or type parameter. | −24 |
| The log has one way to wait for a sync. A grant that winds down is not stored twice. | −10 |
| The policy always leaves a standing order's slow planning to the lead. The other path never ran in a node. | −10 |
| A link is found by its peer. `Absences` and `Cancels` then have no state, and are functions. | −3 |
| `live_order.py` only moves an order, and has 466 lines. What the node is told has joined `delivery.py`. | +5 |
| The client's `is_over` is set with the stage. | +2 |
| Classes that shared a name have their own, and some lines now wrap. | +9 |

The names that still repeat are the documented ones, those of messages and of the audit's records, and the frozen types of
earlier releases.

An order costs a node 10 to 50 bytecodes less. It costs the client's session 3,064 where it cost 3,165, and 115 calls where it
made 130. In 0.3.0 those were 2,776 and 106, so a quarter of what the [stages](client-stages.md) cost is won back. The
difference in time is within the noise of a busy machine.

## What was left, and why

| Candidate | Why it stays |
|---|---|
| The two clients' tables of 22 methods | The calls are already written once. A shared table needs descriptors, and `inspect` would no longer see coroutine functions. |
| `Reader` beneath the two order classes | It is the part with no thread or loop, and tests drive it alone. A merge saves about 25 lines. |
| The ten booleans of the client's order | Eight vary independently. The other two cache its terms for every block. |
| `Past` as a tuple with a `Cursor` | It saves about 14 lines, and loses the fields' names. |
| `Parking`, `DiskWaits`, `Syncs`, `Claims` and the node's `Line` | They wait for different things, and each has its own order, bound and way of expiring. A shared queue would hold only a dictionary. |
| The client's `HeardFailures` and `Leavings` | Both repeat lines to a new connection, but they evict by different rules. |
| Twin branches for the lead and the follower | They share an interface and almost no logic. The empty methods say why a role has nothing to do. |
| Two writers of `Job` | The policy alone now writes `steps`. Both still write `remaining` and `starts`, and the lead fills in a restored job. Setters would add lines and hide that. |
| The classes that hold `End` | Passing each one its own parts lengthens every constructor. `end.py` has about 550 lines, which is too many. |
| Merging small files | It saves only imports. |
| Translation for clients of 0.1, and paths for converted records | Removing either changes behaviour. The first is about 10 lines in these packages. |

## What would take out more

Only less behaviour would. The largest parts that a release could give up are these.

| Behaviour | Where | About |
|---|---|---|
| Standing orders | `standing*.py` in three packages, `periods.py` and `interruptions.py` | 1,150 lines |
| The adapter for `qlink-interface` | `client/qlink*.py` | 450 |
| Tunable links | `policy/tuning.py`, and branches in `plans.py` | 200 |
| Orders that outlive their link | `link/removal.py`, and branches in many files | 200 and more |

Users have each of these today, so none was cut for the sake of a count.
