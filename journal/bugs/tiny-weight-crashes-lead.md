# A tiny weight crashed the lead

**Found by.** Model-run testing of the operator's tools.

**How it showed.** With a weight of 1e-320, a busy lead died with "cannot convert float infinity to integer".

**Cause.** The pause of a flow on a full machine is divided by its weight, and was rounded before it was bounded.

**Fix.** It is bounded first. Orders also carry a weight between 1e-7 and 1e7, so that the policy's sums stay finite. Refusing such
weights would have stopped folders that have one from opening.

**Cost.** Weights beyond those bounds count as the bound.

**Test.** tests/virtual/test_full_machine.py.
