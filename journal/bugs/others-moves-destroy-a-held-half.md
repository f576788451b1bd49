# One application's moves destroyed another's half

An independent test of programs moved 66,000 halves on one link, whose partners were released. Another application's half on another link was then gone, within its hold.

**Cause.** The simulator never hears that a partner was released in its link. All applications shared its table of such partners, and the oldest went first.

**Fix.** A full table drops the oldest entry of the application and node that has the most. An application with over 1,000 one-sided moves a second can so still lose a half of its own that it holds for a minute, and is told that it is gone.

**Test.** `test_a_flood_of_moves_costs_no_other_application_its_half` in tests/simulator/test_processor.py.
