# A waiting set starved a key order

**Found by.** Model-run testing of admission.

**How it showed.** A set that waited for held qubits was first in line, and the key order got a tenth of its pairs.

**Cause.** The toll went by the set's time on an idle link.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
