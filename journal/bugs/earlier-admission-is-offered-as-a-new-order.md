# An earlier admission is offered as a new order (open)

**Found by** the seed search, as `turmoil` 88000030. It has not been shown on real processes.

**How it shows.** A receiver has read 181 periods of a standing order. It then gets a second order of that name, whose pairs are all lost and have lower IDs. It gets no usable pair twice.

**Cause.** The request was admitted twice, as a disk lost the first admission before its client had an answer. Later both disks go back to the few milliseconds in which one of them had that first admission.
The node offers it, with its own opening stamp. `Session._receive_incoming` takes any other stamp for a later order that uses the name again, and so ends the running one as `forgotten`.

**Why it is open.** No fix has been tried. The client could decline a `doubted` offer with a lower stamp. But stamps repeat after old disks, so that could be a real later order. Also `void` and `ended` name an order without its stamp, so the declined order's failure could reach the other one.

**Test.** `test_a_receiver_is_not_offered_the_earlier_admission_of_its_order` in tests/virtual/test_returning_disks.py is a strict expected failure.
