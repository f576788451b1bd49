# Doubts about an ID were too narrow, or too wide

**Found by.** Tests on real processes.

**How it showed.** After two old disks, and with the stores stalled, the repeat of a lost order was refused with `id_may_be_in_use` false, so a program that follows the guide would be billed twice. Other refusals on such a link had that flag for good.
With one of two recorders down, look-ups stayed at `catching_up` for a ticket in doubt, and for any unused ID at a node that had got a new link.

**Cause.** The refusal of such a repeat did not pass through the code that sets the flag, and that code asked whether orders had ever been lost. Look-ups demanded all stores whenever they had no milestones to ask for, and a new link looked like two emptied disks.

**Fix.** That refusal has the flag unless the stores have ruled the order out. A loss sets it for one retention time. Any store's answer settles a ticket in doubt, as `unconfirmed` denies nothing. A link that a running node gets for the first time needs no witness.

**Left open then, and [mended later](new-network-doubts-unused-ids.md).** A node that starts with a new link cannot tell it from one whose disks were lost. The disks' own note of the founding would not do, as two old disks can have it too.

**Cost.** None.

**Test.** tests/virtual/test_look_ups_with_a_store_away.py.
