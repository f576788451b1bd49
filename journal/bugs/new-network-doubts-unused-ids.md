# A new network doubted IDs that were never used

**Found by.** CI, in two tests of real processes whose recorders were slow to start.

**How it showed.** While only one of two recorders had reached a new node, a look-up of an unused ID said `catching_up`, and a cancel got `busy`. While neither had, two *emptied* disks and a restarted station said `unknown` about a billed order.

**Cause.** A node could not tell its first start from a start on an emptied disk, so it guessed by whether a recorder was connected. It also asked only the connected stores, and then demanded an answer from all. And an emptied store counted as a witness as soon as it had the new history's own milestone.

**Fix.** The guess is gone, and a link is new only on proof.

- Creating a network leaves a note for each node, which its first start removes before it serves. An export removes it too and does not copy it, as the same exported folder may later replace a lost host.
- An end that knows the link to be new tells its peer in every catch-up, so the knowledge outlives the restart of one end. It is on no disk, since an old disk would have it too.
- Without that proof, a question waits up to 3 s for the stores that have yet to reach the process, in its first 30 s. Once all have said that they know no earlier history, the link is new.
- Only milestones of an earlier history make a store a witness.
- A store that is still filling from its twin counts as away. It had counted as busy, so a new store with a slow twin still caused the doubt, in 7 of 150 runs with stalled recorders.

**Trial.** On real processes, one or both recorders were started 2 s late, or were frozen for 2 s, twice each. All 16 questions in the first folder had plain answers within 0.06 s. Without the notes, as on exported hosts, all 16 had plain answers within 2.3 s.

**What no fix can remove.** An exported node that starts while a store stays away sees exactly what it would see if its link had lost both disks, the station's memory and the other store. It says `catching_up` until that store comes.

**Cost.** One sync at a node's first start.

**Test.** tests/virtual/test_look_ups_with_a_store_away.py and tests/runtime/test_first_start.py.
