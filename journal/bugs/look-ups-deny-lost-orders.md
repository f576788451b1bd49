# Look-ups denied orders and voids that only a store had

**Found by.** Tests on real processes.

**How it showed.** After both disks were lost, an order that had been open was `unknown`, though it was billed, and its row stayed `unconfirmed` while its holder ran. A finished order had no voids. With a silent or emptied store, any lost order was `unknown`.

**Cause.** The answer from a store was built by hand, left out open rows, and counted any answer or none as proof.

**Fix.** The open orders that only a store has come back to the link, and end there as `history_lost`. A store's copy is described by the same code as a disk's. A link that is known to have lost orders says `unknown` only on the word of a store that has its [milestones](../milestones.md).

**Cost.** One more catch-up after such a loss. Look-ups of unknown IDs say `catching_up`, and cancels get `busy`, while no witness can speak.

**Test.** The tests of look-ups in tests/virtual/test_witnesses_of_old_disks.py.
