# One refused quote took the lead a tenth of a second

**Found by.** Model-run testing of the guards.

**How it showed.** With three such quotes at a time, none of another application's 40 orders was fulfilled.

**Cause.** The refusal of a standing order tried dozens of counter-offers in one turn, each with ten Markov chains. The
guard on CPU counted requests, and not their cost.

**Fix.** The search is a generator, and the lead tries one offer a turn, for at most 250 ms. Each flow pays for the CPU
that its orders take to judge, at whichever end they were placed, and sits out its turns while it is in debt.

**Cost.** On a busy node a refusal may come with fewer counter-offers. A standing order always waits one turn. An order
that has waited 0.7 s for its turn is `overloaded`, where it could be `link_down` after 1 s.

**Test.** tests/virtual/test_slow_steps.py.
