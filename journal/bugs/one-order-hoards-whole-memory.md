# One order hoarded the whole memory

**Found by.** Model-run testing of admission.

**How it showed.** A third of a newcomer's orders were refused, for half a minute.

**Cause.** Holds of up to 1 s were exempt from the reserve, however often they were renewed.

**Fix.** Such an order is granted only the qubits outside the reserve, in rounds. A flow that does the same with many
orders is refused there, while others are expected.

**Cost.** It is about a quarter slower.

**Test.** tests/virtual/test_lines.py.
