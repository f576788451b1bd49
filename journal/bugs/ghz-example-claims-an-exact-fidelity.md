# The GHZ example claimed a fidelity of 1.000 ± 0.000

**Found by.** An independent test of groups, as a lead.

**How it showed.** With `--states 1` it said so in 9 of 13 runs, on links that give 0.88.

**Cause.** Its error was the spread of four samples, and three stabilisers were never measured.

**Fix.** It measures every stabiliser, weighs them equally, and adds four imagined signs to each one's spread.

**Cost.** It needs more states before it calls the sensors entangled.

**Test.** `test_the_example_claims_nothing_from_a_few_states` in tests/client/test_groups.py.
