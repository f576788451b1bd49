# A link stayed down for 4 s after a cut, on a machine with late timers

**Found by.** It was a known cost of keeping stations answering while a very large network starts.

**How it showed.** A node restarted while its link was cut, and its timers ran 3 ms late. An order a second after the cut's end was refused.

**Cause.** A late process greets an absent end only every 2 to 4 s, since that end will greet by itself when it starts. But the end that had started followed the same rule, so each waited for the other.

**Fix.** Until its first session, a node greets its peer every 0.5 s, and so does a station its nodes. A node that reaches one part of a link greets the others at once.
Nodes still greet absent stations as rarely as before, since that was what had swamped them. A process whose timers run over 10 ms late still slows all its repeats.

**Tests.** `test_a_link_serves_within_a_second_of_a_cut_in_which_an_end_restarted` in tests/virtual/test_open_delays.py, and `test_a_newcomers_greetings_do_not` in tests/wire/test_budget.py.
