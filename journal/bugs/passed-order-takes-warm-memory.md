# An order that was passed took the warm memory

**Found by.** The seed search, seed 50011768.

**How it showed.** Five orders failed that had been told 0.95 to 0.999.

**Cause.** They were admitted to go before an order that had just been armed. It took all four warm pairs before their
grants were on disk, and held them for 50 ms. The expected failure blamed a cancelled set, which was a wrong guess.

**Fix.** A chance allows for what the first in line may take until the new order is armed.

At first that counted qubits which were already held. Tight orders were then refused behind a long order of brief holds,
which seed 50997 of the random mixes showed.

**Cost.** An order that passes a long hold just as it starts is refused more often.

**Test.** tests/virtual/test_true_chances.py.
