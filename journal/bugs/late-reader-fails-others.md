# A late reader made another application's orders fail

**Found by.** Model-run testing of admission.

**How it showed.** One set in twelve was read 190 ms late. Each time the next order, told 0.998, failed.

**Cause.** A hold runs from when its pairs are taken. The forecast counted only an application's usual lateness, and the
lead never heard that a hold had outlasted it.

**Fix.** An end sends `Overstay` once a hold is 3 ms over, and `Freed` when it ends. The lead counts those qubits as
held. From a flow's second overstay on, the orders behind it allow for one as often as they have lately come. An order
that misses only for that waits about 10 ms for the news. Silence then means that the qubits are free, however late the
flow usually is. Without that last rule most of the orders behind a late flow were refused. Learning from the first
overstay made one pause cost a prompt application a third of its next orders.

**Cost.** About 500 bytecodes an order. A flow's first two overstays can still fail an order that was admitted before
the news, as nothing foretells them. Ending a hand-over sooner would prevent that, but would fail readers that the
client's documents allow.

**Test.** tests/virtual/test_true_chances.py.
