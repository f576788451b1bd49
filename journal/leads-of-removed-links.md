# Five leads about removed links

**Found by.** Model-run reading and testing of removals. Three were bugs, each now with a test that failed before.

| Lead | What was found | Test |
|---|---|---|
| A rotation is applied twice | True, if it was repeated after a removal that was undone within the hold. The removal cleared the results of finished operations with the unfinished ones. They now stay. | `test_a_removal_that_is_undone_does_not_make_an_operation_be_done_twice` |
| An older `network.json` cancels live orders | True. Any other count of removals was taken for a new one. Now only a higher count is, and the disk takes on a lower one, so that the next removal still shows. | `test_a_file_that_is_put_back_from_before_a_removal_cancels_nothing` |
| A noisy link of 0.2.0 forgets its loss | True, if the lead first started while the link was removed. It compared the loss's fidelity with that of no hardware. It now takes the same path as later findings. | `test_a_noisy_link_is_still_noisy_on_a_disk_that_has_only_its_epoch_to_show_it` |
| A last set is never voided | Not seen again in 192 runs that varied the requester, the gap between the reloads and when the receiver's disk was emptied, with a retention time of 3 s. | none |
| A resumed standing order says `unconfirmed` | True if both ends were down at the removal and the new client has no cursor. With one, it fails as `no_such_link`. Not fixed. | none |

**What is not fixed.** The last has the same cause as an order with no holder that stays `running` after such a removal. In one run
the order is open when both nodes stop. In another it goes on and is fulfilled, and both disks then go back. The nodes see the same
in both, so `failed` could be false. On a live link the station's count or its clock tells them apart, and a removed link has
neither. A wall clock is no proof. Saying `unconfirmed` sooner would take the answer from a holder that comes back.

**Cost.** A file that is put back across a removal which this end never saw no longer cancels its orders. The other end's record does.
Until the ends meet, this one has the same file and disk as if the link had never been removed, so it can do nothing else.
