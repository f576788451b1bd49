# A later hold starved a rationed order

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** It was told 0.998, and got a third of its pairs.

**Cause.** Between its rounds the link serves the orders behind it, whose holds nobody had charged for.

**Fix.** A later order's holds of over 100 ms must leave the ration free. See
rationed-order-crawls-beside-hold.md.

**Cost.** Beside a rationed order, such holds get only the reserve.

**Test.** tests/virtual/test_lines.py.
