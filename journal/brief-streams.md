# Fewer syncs for a measured order

## The problem

An order for 100 measured pairs took eight syncs and 47 wake-ups, and the aim was half of each. Each end synced four times: the opening, the commit with its outcomes, the seal and the verdict.
The holder waited for the first three, and for the seal at both disks in turn. Such orders are 30% of `swarm`'s, and took about half of its nodes' CPU.

## The roofline

Outcomes must be on both disks before the hand-over, and the verdict before the receiver hears it. That is four syncs, and the holder need wait for only one. An order whose pairs take long must be acknowledged before them, which makes six.
So **the 100 pairs of a link of 200 a second cannot get to four**, unless their answer waits half a second.

## The seal is synced again

The first change below was wrong, and we took it back. Its argument holds only for a holder that returns with its cursor. A power cut lost the seal and both last acknowledgements, so the order ran again, and [failed or had all its pairs voided](bugs/power-cut-loses-the-seal.md).
We considered keeping the saving, and distrusting every record that has all its pairs. No new client could then take such an order over, and a receiver whose holder is gone would still be told that a fulfilled key is void. Only a disk can tell these cases apart.

So a brief order takes six syncs and waits for two, and another takes eight and waits for three. Both disks sync the seal at once, where 0.5.0 had them take turns.

## What changed

| Change | Why it is safe |
|---|---|
| The seal asks for no sync. The holder hears `complete` once both memories have it. | One crash leaves it at the other end. After two, the nodes already distrust their disks, and do not call the order failed without proof. An order with losses still syncs. |
| A *brief* order is measured at once, and first synced with its commit. | Nobody hears of it before that sync. An end that has refused it gives its device no bases, so the batch is that end's word, as a herald is for a ticket. |
| A finished stream stays in the devices' table until the next grant. | The devices stop at its count by themselves. Both ends drop it at the same message, so their rules still agree. |
| A fulfilment within a deadline of 1 s goes to the record stores with the next mark. | Old disks can revive it no longer than a stored order. |
| An order that has all its pairs skips the policy. | It has no place left to keep. |

These counts are from the virtual cluster, as `benchmarks/order_cost.py` takes them. Its wake-ups include bare acknowledgements, which a real node handles in C.

| 100 measured pairs | Syncs | Wake-ups of nodes + station | Datagrams | Bytecodes |
|---|---|---|---|---|
| At 200 a second, before | 8.3 | 34.5 + 13.1 | 49 | 60,500 |
| After | 6.4 | 28.4 + 10.6 | 36 | 57,500 |
| At 8,000 a second, before | 8.3 | 37.0 + 12.7 | 59 | 55,000 |
| After, as a brief order | 4.5 | 25.7 + 9.2 | 40 | 48,800 |

With syncs of 30 ms, an order that is not brief takes 67 ms in place of 127, and a brief one waits for a single sync. The next table is one run of only `swarm`'s measured orders on real processes, side by side.

| For each order | Nodes | Station | Recorders | Median wait |
|---|---|---|---|---|
| Before | 11.1 ms | 1.82 ms | 0.72 ms | 29.0 ms |
| With the first three changes, which we did not time apart | 0.81 | 0.79 | 1.04 | 18.7 ms |
| With the fourth too | 0.75 | 0.81 | 0.27 | 18.7 ms |

The fifth came later, and takes 3% off a brief order's bytecodes. **The syncs of a brief order and the wait on slow disks are halved. Wake-ups and CPU are not.**

## What we rejected, and got wrong

| Option | Why not |
|---|---|
| Let each end derive the seal from the two acknowledgements | It saves the follower's echo. But a lead that says `complete` and then crashes leaves a peer without the requester's acknowledgement. The order would fail at its deadline, against its holder's verdict. `--draw seals` finds a missing echo in about one seed of a hundred. |
| Hold a brief order's batch until the follower has accepted | It costs a wake-up and a queue of batches, and shows no more than the batch does. |
| Call an order brief by its pairs alone | We built that first. With a tight deadline and slow disks, orders then failed without ever being answered, and so escaped the check of their chances. The lead now asks for four times the usual wait. |
| Move measured orders onto tickets | A ticket names its pairs in advance, and outcomes need their sync anyway. |

We expected the syncs to be most of the cost. A ledger of real turns showed that an eighth was the shipping of each verdict to the recorders, which no virtual count includes.

## What is left

| For a brief order | Wake-ups | What would remove it |
|---|---|---|
| Emptying a warm memory: `Dropped`, `Discard` and their acknowledgements | about 7 | A device that resets unbound halves when it begins to measure, which changes the drivers' interface |
| The general review, 17 times | none, but an eighth of the nodes' CPU | A flat path for the acknowledgements, the seal and the verdict |
| The table at both devices, and the batch | 4 to 5 | Nothing |

`--draw seals` strikes at each of these steps. Of 4,400 seeds one failed, for a [fault of the audit](../docs/known-issues.md#faults-of-the-audit) that needs none of these changes.
