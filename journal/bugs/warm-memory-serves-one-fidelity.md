# A warm memory served only one fidelity

**How it showed.** Two applications each needed a warm memory, at fidelities of 0.9 and 0.87. Each one's orders were refused as `cold` while the memory was full of pairs that would have done.

**Cause.** Each fidelity has its own cut-off, and the forecast counted only pairs that were gathered under the order's own.

**What failed.** We first only credited the order with the pairs under the other cut-off. Five of ten such orders then failed, the first ones at a stated 0.999: the order's own, shorter cut-off cost it those pairs.

**Fix.** An order that an idle link would refuse is tried again under the cut-off that the memory already has, if that is within a factor of two of its own. Its pairs get a longer grace or a shorter life.
Of 20 alternating orders, all but the first are now fulfilled.

**Test.** tests/virtual/test_warm_memory.py.
