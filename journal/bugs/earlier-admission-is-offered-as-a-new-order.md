# An earlier admission was offered as a new order

**Found by** the seed search, as `turmoil` 88000030. It has not been shown on real processes.

**How it showed.** A receiver had read 181 periods of a standing order. It then got a second order of that name, whose pairs were all lost and had lower IDs. It got no usable pair twice.

**Cause.** The request was admitted twice, as a disk lost the first admission before its client had an answer. Later both disks went back to the few milliseconds in which one of them had that first admission.
The node offered it, with its own opening stamp. `Session._receive_incoming` took any other stamp for a later order that uses the name again.

**Fix.** A client never goes back to an earlier order of one name. It answers a `doubted` offer that has a lower stamp with `let_go`. It gives no verdict, as an earlier namesake may have been fulfilled.
It also puts its own order away, because `void` and the pairs name an order without its stamp. Of 60 lives of that seed's case, 14 failed before and none fails now.

**An option that lost on paper.** The new order's stream could start from the old one's last pair ID. It would then drop the first pairs, and wait for their positions for ever.

**Cost.** Stamps can go back after two old disks, so the client could decline a real later order. That order must use the name again, and both nodes must restart once more before it is offered.
It then has no reader at this client, as if the application had detached from it. A client that never knew the later order still takes the earlier one.

**Tests.** `test_a_receiver_is_not_offered_the_earlier_admission_of_its_order` in tests/virtual/test_returning_disks.py, and two in tests/client/test_namesakes.py.
