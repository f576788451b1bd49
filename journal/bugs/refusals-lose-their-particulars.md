# Refusals were counted without their limit, receiver or application ID

**Found by.** Independent tests on real processes.

**How it showed.** `entlink refusals` blamed contention for an operator's limit on an idle link, and an alert fired for it. `levels --receiver` showed none of 16 refusals. A new application had its removed namesake's figures. The store could explain four refusals of a burst, where the manual says eight.

**Cause.** A refusal was counted by reason and cause alone, and read by the application's name. The node and the store each had a number of examples.

**Fix.** A count has all that a question selects or explains by. An application may name any receiver, so only 16 are kept apart on a link. A selection by receiver is `incomplete` beside refusals that have none.

**Test.** tests/virtual/test_true_reports.py.

**Cost.** A lone refusal takes 2% more bytecodes, and its budget rose by that. A flood's notes to the store are up to twice as long.
