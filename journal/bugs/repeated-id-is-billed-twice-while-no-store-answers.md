# A repeated ID was billed twice while no store answered

**Found by.** A test on the virtual cluster, which had been accepted as a limit.

**How it showed.** Both disks of a link were lost while the recorders were down. A new client repeated the ID of a fulfilled order, and got a second order. Both were billed, although the station had shown the ends that they lacked orders.
A look-up of a lost order also said `unknown` once a repeat had been refused, for whatever reason. And the refusals of repeats that a store had named were counted nowhere.

**Cause.** The [proof that nothing could be done](../milestones.md#what-cannot-be-mended) assumed that an order which may not wait must be admitted. It can be refused, as one with `unique_id` already was. The look-up took a remembered refusal for the whole answer, and `answer_repeat` wrote its refusals by hand.

**Fix.** A link that knows of lost orders refuses an order with an application's own ID as `catching_up`, until a store has answered. If the station shows that store to lack the orders, it waits for the others too. It knows from the station, or because both disks were restored or moved. After such a loss a look-up asks the stores even if it has a refusal. All refusals of an ID go through one function, which counts them.

**A wrong guess.** At first it waited for a store that knew the link's past. The seed search found a link that was moved 85 ms after its founding while one store was away, and refused own IDs for as long.

**Cost.** Availability: while the stores are away after such a loss, for at most the retention time, that link serves only orders whose IDs the library makes up. With running recorders that lasts until they have dialled, which is 2 s at most. An order with an ID of its own costs one more comparison.

**What no fix can remove.** If the station has restarted too, and the disks were not restored by the command, nothing shows the loss. It looks like a power cut, or a new link, after which orders must not depend on a store.

**Test.** `test_a_repeated_id_makes_no_order_while_no_store_answers` and the two after it, in tests/virtual/test_witnesses_of_old_disks.py.
