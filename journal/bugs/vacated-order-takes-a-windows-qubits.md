# An order that had lost its place took a later window's qubits

**Found by.** Reading the code, and then a virtual test.

**How it showed.** A stored order's receiver left and came back. The order then held qubits that a window had been given meanwhile.

**Cause.** Such an order's holds are judged again only if something was promised in its absence, and only orders counted as that.

**Fix.** Windows count too.

**Cost.** None.

**Test.** tests/virtual/test_planning.py.
