# The audit's excuses need evidence from outside the service

**The problem.** A review of 0.4.0 found that the audit had given way after failing runs. In several places the service's own slowness, or a fault at another time, excused it.
Each excuse now needs a record that the service does not write.

| Excuse | Before | Now |
|---|---|---|
| Slow disks | The link's own slow answers showed them. | The bench times a sync of its own each second. |
| A refusal for `cpu` | It was always unverified. | It counts as unserved under a measured load of 0.4, and is excused from 0.9. |
| Risky orders that fail together | They were always one event. | They need one slow order in front, behind which they would usually have fit. |
| Outcomes that queue in a freeze | Each had 0.2 ms. | Each has 0.05 ms, or the measured time of a fixed piece of Python. That was 0.04 to 0.12 ms on a crowded machine. |
| An heir's early `unconfirmed` | Two restarts were enough. | The order must also have had all its pairs, or have been stopped. |
| Resets in a node's move | They were excused throughout. | They are excused from the successor's start until its neighbours know of it, and only for orders placed by then. |
| Two lost disks | They excused every earlier order, and answers from before the loss. | They excuse later answers, and news that had under 3 s of calm in which to arrive. |
| A host's restart or loss | It excused the nodes that the host had at first. | It excuses those that the host has then. |

The audit also checks the outcomes of stored qubits now, against the memories' own record and against the labels. The search had checked their parities only on perfect links.

## Options that lost

- **A flat 0.05 ms for each queued outcome.** The test of a pile of outcomes adds 30 µs to each, and needed 0.055 to 0.06 ms. Any flat figure near the true cost makes the verdict depend on the CPU.
- **The photons' luck as evidence of a slow order.** The truth has the yield only about every 20 ms, and the quick orders' attempts dilute it. We lowered the significance to 0.002, so that 17 of 200 lives of `mixed` 11022507 raised the alarm. Luck explained 5 of them. The order's modelled need against its true wait explains all 17.
- **No allowance for risky orders at all.** That seed passed 300 lives without one, which looked like enough. But its worst p was 1.3e-6, against a limit of 1e-6.
- **The busiest CPU as the load.** It may be a generator's, and would excuse needless shedding on a large machine.
- **Taking a starved node for a paused one.** The service's own overload would then excuse it. Only a stopped process is recorded as paused.

## What the stricter audit found

It found [a false cause](bugs/late-order-blames-cpu.md) of refusals. Five of 18,700 seeds also raised `false_fulfilment`, but that was our own mistake.
Each order had truly been fulfilled, and two old disks then offered it to a new client. We had dated that offer by its lost pairs, and there were none.

## What a review found

An independent reader planted six faults that still passed, and three of them had failed in 0.4.0. Mild loss prolonged a restart's excuse, and one spinning node excused its own refusals.
Measured delays counted although answers were quick, a crashed child passed for a pause, and a stalled link passed for a slow order. Each now has a test.

## What is left

Loads from 0.4 to 0.9 stay unverified. Chances are tested only for overstatement, as the contract says. The bench's applications do not measure stored qubits, because that would change the workload of every figure.
