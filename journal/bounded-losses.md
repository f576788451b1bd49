# When may one store speak for its twin?

Both ends of a link have lost their disks, and know it. A repeat of a lost order's ID must make no second order, and only the stores have those IDs. One store answers, and its twin is away. May the link admit an ID that this store does not name?

## What was wrong

A store counted as sound unless some witness had more. If the station had restarted, the only witness was the store itself, so [a billed ID was freed](bugs/store-that-is-behind-frees-an-id.md). Each earlier find had added a milestone of its own: one for restores, and one that dismissed them again for new links.

## Options

| Rule | Result |
|---|---|
| Always wait for every store. | It is safe. Six seeded tests failed with `slow_recovery`, and one lost host would keep own IDs out until its recorder was moved. |
| Wait for every store, unless the station has outlived the loss. | Four of the seeds' cases still failed, in 16 tests. In the three that were traced, one store had run throughout, and the nodes had been down for seconds. |
| Trust a store that has the disks' own milestones. | It stops an empty store, but not one that stopped just after the backup. |
| Trust a store that was in step with its twin. | The twin can have gone on afterwards, which is the very case. |
| Trust a recorder that has followed the link without a break. | Chosen, with the second rule. All seeded tests pass unchanged. |

A store's rows can never show that it is not behind. Take one run in which it stops, and the link admits nothing more. In another it stops, and the link fulfils an order that the twin records. After the restore, its file and both disks are the same in both.
Its process does have evidence. If it has heard from the link every few seconds since the disks were whole, there was no time in which the twin could get more. A restart of the recorder, or a silence of 15 s, ends that evidence.

A running station first bounded every loss. But it asks a store only for what is 3 s old, and a test on real processes billed an order of those seconds twice. It now bounds a loss only if it shows nothing newer than that, or a store has it.

So there is one rule. Each loss is noted on both disks, and is *bounded* once the station, such a recorder, or all stores together have shown its extent. Only then does one store that reaches the bound speak for all. Look-ups follow the same rule.

The milestones for restores and their dismissal are gone. `LOST_ADMISSIONS` and `LOST_RECORDED` stay, as they are the bound. `readmitted` and link/old_disks.py stay too: they decide open orders when no witness shows any loss, where this rule says nothing.

## Wrong guesses

- A span's own time first decided whether it was fresh. Seeds whose clocks jump failed. The store's time of receipt decides now, and what comes just after a break does not count, as it may have lain in a socket.
- An emptied disk was first marked as restored, on the disk. Three tests of IDs during a catch-up then failed, so it is a note in the network's folder. Either end's word is enough.

## What it leaves

A recorder that is cut off or paused for under 15 s around the loss still counts. The orders of those seconds are like those that no store has yet. An idle link marks only once a minute, so there the twin is awaited.

## What no witness can show

In each of these pairs of runs, every disk, store and process ends up the same. So a rule that doubts the second must doubt the first, which has to be `complete`, or has to serve.

| A sound run | A run with a loss |
|---|---|
| The network is stopped cleanly, and starts an hour later. | It is stopped, both machines are copied whole, the nodes serve with no recorder, and the copies are put back. |
| A new network starts from its exports. | It starts, serves, loses both hosts with their stores, and starts from the same exports. |
| A node's host dies. | It is cut off from its peer and the stores, refuses orders, and then dies. |
| All parts lose power, and the recorders are late. | Before that, both ends served orders and went back to snapshots. A repeat then makes a second order, since no order may wait for a store after a mere power cut. |
