# Short holds starved a key order

**Found by.** Model-run testing of admission.

**How it showed.** A key order that was promised 0.999 got two thirds of its pairs beside sets that were held for 950
ms.

**Cause.** What bookings were owed was a forecast, paid in tolls that stored orders were charged at admission. Nothing
compared it with the pairs that came, so each error in it was theirs to bear.

**Fix.** Tolls are gone. Each booking has a line, and is counted by its real pairs. One that falls to its line gets an
instalment: a rank in the queue until its stream reaches a count. The count is absolute, so if the lead's guess was
wrong the batch only closes early. Other orders' chances allow for instalments, and an order is refused if its holds
would put the bookings past their slack. The first version lacked that last check, and still ended 3% short.

**Cost.** A booking takes up to a tenth more of the link than its pairs need, so as to end early. Batches last 3 s and
not 4. The budget of a measured order rose by a tenth.

**Test.** tests/virtual/test_lines.py.
