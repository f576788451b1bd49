# Journal

Each file records one design decision: the problem, the options with their figures, and what failed. The files use the names that the
source had at the time, and the [manual](../README.md#manual) describes today's product. The bugs have [their own index](bugs/README.md).

## The twenty decisions that matter most

Read these first, in this order. [Where the time goes](where-the-time-goes.md) then shows what is left to gain, and the later sections list every other file.

| Decision | The question that it settles |
|---|---|
| [Grant or direct](grant-or-direct.md) | Should the two ends agree on a pair before it exists, or after its herald? |
| [A straight-line core](straight-core.md) | How few steps can an ordinary order take? |
| [Who decides an order's outcome](outcomes.md) | Who can say by the deadline how an order ended, if its node is dead? |
| [Ticket books: the rules](tickets.md), and [their model](tickets_model.py) | How can a short order be acknowledged without waiting for a disk? |
| [Two old disks, and a failure that only some had heard](old-disks.md) | What may be said of an order when both disks may be old? |
| [Milestones](milestones.md) | How does a link learn that both its disks are old? |
| [A clock that is not slewed](clocks.md) | Which clock can a time limit rest on? |
| [One admission rule](admission.md) | Which orders does a link take, and with what chance? |
| [Late answers, in the order of arrival](late-answers.md) | How does an overloaded link stay near its capacity? |
| [One calendar, windows and limits](calendar.md) | How are long orders, windows and limits promised together? |
| [One form of demand, charged once](demands.md) | How does every kind of order keep a window's promise, and why does a lasting newcomer get little? |
| [One pace for a full machine](one-pace.md) | What does a node do when the CPU runs out? |
| [Why a full machine has idle CPUs](idle-cpus.md) | What stands between a full machine and twice its goodput? |
| [Test pairs](test-pairs.md) | How does a link notice that its pairs have got worse? |
| [How messages cross the network](channel.md) | Why do nodes not talk over TCP? |
| [Why the channel is in C](native.md) | Which code is not in Python, and why? |
| [How a node makes records durable](storage.md) | What does a node write, and when does it sync? |
| [One row for each order, in a store with a twin](record-store.md) | How is each order billed once? |
| [One node in several workers](workers.md) | How does a node with many links use many cores? |
| [Moving a node without serving a link twice](moves.md) | What stops a host that returns from serving a link again? |
| [Taking over from a lost host](take-over.md) | How do links serve again with no operator, and what is etcd needed for? |
| [Searching seeds](seed-search.md) | How are the promises tested under any interleaving of faults? |
| [The independent check](independent-check.md) | What finds the faults that the audit is blind to? |

## The protocol

- [When may one store speak for its twin?](bounded-losses.md)
- [Holes in the hand-over on the herald](grant-holes.md)
- [A set timer in the devices](set-timer.md)
- [Orders on tickets, and the flat path](flat-path.md)
- [Deadlines that no clock remembers, and holders that only seem lost](lost-time.md)
- [What is left of the bugs about outcomes, and why](limits-of-outcomes.md)
- [Standing orders](standing-orders.md)
- [Groups, and named starts](groups.md)
- [Orders that wait, and groups that go on](waiting.md)
- [The client library](client.md)
- [One table for outcomes](stages.md)
- [One seat at each end](seats.md)
- [One writer for the disk](one-writer.md)
- [A group's round is chosen before anybody gets its set](choosing-a-round.md)
- [How the nodes feed and consult the record store](shipping-records.md)
- [The recorder as a part of the network](recorder-process.md)
- [The usage of an end that is alone](usage-of-lone-ends.md)
- [Proof for the running hour](proof-of-the-running-hour.md)
- [`complete` needs a count](counted-marks.md)
- [Windows that last, and windows that end](lasting-windows.md)
- [What the record store and the fixes cost](cost-of-the-record-store.md)
- [The figures after windows and the work on CPU time](figures-with-windows.md)
- [Where the time goes](where-the-time-goes.md)
- [The figures after the speed work](figures-after-the-speed-work.md)
- [The figures after the last fixes](figures-after-the-last-fixes.md)
- [The country on separate machines](country.md)
- [Version 0.7.0 on hosts that are short of CPU](busy-hosts.md)
- [What tickets, the flat path and one pace gained together](figures-with-tickets.md)
- [IDs that a client makes up](made-up-ids.md)
- [Restarts, copies and crowds](restarts-copies-and-crowds.md)
- [A version names its secrets](named-secrets.md)
- [An application is its name and its generation](application-generations.md)
- [An application's ID goes with its token](application-ids.md)
- [Versions in etcd as pieces, and edits that are taken back](versions-in-pieces.md)
- [Edits that cost what they change](control-plane.md)
- [A revocation goes to the nodes too](direct-revocations.md)
- [Named states for the client's order](client-stages.md)
- [A leaner client, at both sides of the socket](lean-client.md)
- [What wakes an application, and what that costs](client-wake-ups.md)
- [What an order costs its applications](applications-cost.md)
- [A client's lanes of tickets](lanes.md)
- [Voids in doubt, and handing in](voids-in-doubt.md)
- [When a node may say that an order does not exist](absent-orders.md)
- [What a node says of an order that is overdue](overdue-orders.md)
- [Renewing a channel's keys by volume](key-renewal.md)
- [Earlier disk formats live in one package](disk-formats.md)
- [Taking lines out without changing behaviour](simplifying.md)
- [The size of the source, and what could bring it down](source-size.md)
- [A sensor's results wait for their round, and shared sensors take turns](results-wait-for-their-round.md)
- [Who owns a node's drain](drains-of-commands.md)
- [Stops and moves as wishes that hosts carry out](wishes.md)
- [When a host may start without etcd](start-without-etcd.md)
- [Lending the reserve](lending-the-reserve.md)
- [Room for named starts, and beside them](room-for-named-starts.md)
- [A model of moves to new standbys](standbys_model.py)

## Admission and physics

- [Where a full link's time goes](lost-link-time.md)
- [The chances of short stored orders](short-orders.md)
- [Short orders on busy nodes](short-orders-under-load.md)
- [Telling a constant delay from jitter](delay-and-jitter.md)
- [A measured order's waits for disks and messages](measured-waits.md)
- [Fewer syncs for a measured order](brief-streams.md)
- [Measured and key orders on a full machine](measured-under-load.md)
- [Judging an order cheaply](cheap-judging.md)
- [What admission costs, and what is left](plain-orders.md)
- [Chances when the host withholds CPU time](withheld-time.md)
- [One record of a machine's hand-overs](one-record.md)
- [A steady record of stalls](steady-record.md)
- [A full machine on a real disk](busy-disk.md)
- [Writers on a few CPUs](writers-apart.md)
- [Why `fleeting`, `bright` and check 5.5 fell short](floors-traced.md)
- [How long a set takes to gather](gathering-times.md)
- [Rules for tunable links](tunable-links.md)
- [Planning from the virtual cluster](planning.md)
- [Stored reservations](reservations.md)
- [Admitting only what a node has the time for](overload.md)
- [Booking an order's time in advance](booking-time.md)
- [Shedding at a steady rate](steady-shedding.md)
- [Why the metro's goodput fell as its load rose](metro-under-overload.md)
- [Charging timed sets for the time that they deny](denied-time.md)
- [One meter for each application](meters.md)

## Processes and speed

- [A hub that restarts at its peak](hub-restarts.md)
- [Where a hub's orders were lost](hub-losses.md)
- [The baseline](baseline.md)
- [The event loop, and what a wake-up costs](event-loop.md)
- [What a node's process costs around its core](host-cost.md)
- [The nodes' CPU time for a stored order](node-cost.md)
- [Fewer wake-ups and syncs between the two ends](fewer-wake-ups.md)
- [Syncs that wake nobody on a full machine](quiet-syncs.md)
- [A stored order's end on a full machine](unhurried-ends.md)
- [The standing line of a machine that is just full](standing-line.md)
- [A lean turn](lean-turn.md)
- [The hand-over's path, and a station's wake-ups](hand-over-path.md)
- [What a key stream costs on a slow link](key-streams.md)
- [A compact heap in huge pages](compact-heap.md)
- [Sharing a node's pages again](shared-pages.md)
- [Making every process cheaper at once](reading-ahead.md)
- [Starting and supervising 400 processes](processes.md)
- [Which CPU runs which process](cpu-affinity.md)
- [Waking the simulator only to send](lazy-simulator.md)
- [Keeping the station's waking out of the physics](station-timing.md)
- [What a station spends on an order](station-cost.md)
- [Keeping nature across a kill](nature-file.md)
- [What the fixes of 0.3.0 cost together](cost-of-the-fixes.md)
- [What the fixes to 0.4.0 cost together](cost-of-the-fixes-to-0.4.0.md)
- [What the fixes to 0.6.0 cost together](cost-of-the-fixes-to-0.6.0.md)
- [Winning that back: milestones, memory and other routine work](routine-work.md)
- [Bounding what waits for a worker](streams-between-workers.md)
- [Watching 400 nodes without slowing them](monitoring.md)
- [Reading the record store: lists, feeds, service levels and applications' questions](reading-the-store.md)
- [Hardware drivers as plug-ins](hardware-drivers.md)
- [Placing nodes on hosts](placement.md)
- [Serving again quickly](quick-recovery.md)
- [Serving before the archive is copied](late-archive.md)
- [Usage](usage.md)
- [Draining one link](link-drains.md)
- [What cheaper orders have gained so far](gains-against-0.3.0.md)
- [The scenarios' figures for 0.2.0 and 0.3.0](figures-of-0.2.0-and-0.3.0.md)
- [Every run behind the figures of 0.4.0](figures-of-0.4.0.md)
- [Every run behind the figures of 0.6.0](figures-of-0.6.0.md)

## Programs on stored pairs

- [A processor at each node](processors.md)
- [Running NetQASM applications](netqasm.md)

## Testing

- [Teaching the search what users and operators do](search-of-lifecycles.md)
- [Replaying a metro faster than real time](virtual-parts.md)
- [The load generator](load-generator.md)
- [Auditing times from several clocks](audit-clocks.md)
- [Making the audit quick enough for a long run](audit-speed.md)
- [A stricter audit](stricter-audit.md)
- [Folding the record's checker into the independent check](one-independent-check.md)
- [Replaying across machines](replay-across-machines.md)
- [The region on separate machines](region.md)
- [The checks of 0.3.0](last-checks.md)
- [The seeds of 0.4.0](seeds-of-0.4.0.md)
- [The seeds of 0.6.0](seeds-of-0.6.0.md)
- [Checking the upgrade to 0.4.0](upgrading-to-0.4.0.md)
- [Leads that are not settled](leads.md)
- [Five leads about removed links](leads-of-removed-links.md)
- [Trying to break the outcomes and voids of 0.4.0](checks-of-outcomes.md)
- [Checks of moves, programs and overload](checks-of-moves-and-programs.md)
- [The independent check of 0.4.0](checks-of-0.4.0.md)
- [The independent check of 0.6.0](checks-of-0.6.0.md)
- [The suite's time, and two cores](suite-time.md)
- [Tests that failed by luck](tests-that-fail-by-luck.md)
- [A review of the tests that changed after 0.3.0](changed-tests.md)
- [What the search finds once a fix is taken out](reach-of-the-search.md)
- [Restoring the tests that gave way before 0.4.0](checks-restored.md)
- [The audit's excuses need evidence from outside the service](evidence-for-excuses.md)
- [The scripts of earlier bugs, on 0.4.0](bug-scripts-of-0.4.0.md)
- [Taking over from 0.5.0, and the scripts of earlier bugs](upgrade-from-0.5.0.md)
- [Checks of lost hosts, with cuts and drains](checks-of-lost-hosts.md)
- [Checks of usage, two histories and planned work](checks-of-usage-and-upkeep.md)
- [Seven leads about receivers](leads-about-receivers.md)
- [Two leads about measured orders that are no bugs](leads-about-ranks.md)
- [Attempts to give modest applications more](attempts-at-shares.md)
- [Shares of long orders](shares-of-long-orders.md)
- [Checks that broke on crowded machines, and three false alarms](checks-on-crowded-machines.md)
- [Making the checks strict again, and checking the record store](strict-checks.md)
- [Testing 0.6.0's new parts, and the fixes to them](testing-after-0.6.0.md)

## Designs that have been replaced

Each of these names a commit that has its code.

| Design | Replaced by |
|---|---|
| [Computing an order's chance](chances.md) | [One admission rule](admission.md) |
| [Fairness](fairness.md) | [One admission rule](admission.md) |
| [Chances on a link that has shown nothing yet](first-chances.md) | [One admission rule](admission.md) |
| [Scheduling at the physical limit](scheduling.md) | [One admission rule](admission.md) |
| [Warm memories, with cut-off timers](warm-memory.md) | [A straight-line core](straight-core.md) |
| [Making a cold turn cheaper](cold-turns.md) | [Why the channel is in C](native.md) |
| [Shortening the hand-over](hand-over.md) | [Grant or direct](grant-or-direct.md) |
| [Counting wake-ups](wake-ups.md) | [Grant or direct](grant-or-direct.md) |
| [A hub's burst](hubs.md) | [One node in several workers](workers.md) |
| [When the node is the bottleneck](strain.md) | [Admitting only what a node has the time for](overload.md) |
| [The other paths that users wait for, and what one client can cost its node](other-paths.md) | [Admitting only what a node has the time for](overload.md) |
| [The metro on separate machines](separate-machines.md) | [Grant or direct](grant-or-direct.md) |
| [Thirty minutes at full load](soak.md) | [Grant or direct](grant-or-direct.md) |
| [A full machine, and a burst](full-machine.md) | [Admitting only what a node has the time for](overload.md) |
