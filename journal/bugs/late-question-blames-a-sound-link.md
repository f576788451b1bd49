# A waiting call with its own ID blamed a sound link

**Found by.** A test on real processes.

**How it showed.** In a flood that filled the CPU, 1,097 of 1,200 waiting calls with their own IDs raised `link_down`. With made-up IDs they named the overload.

**Cause.** Such a call asks about its receiver before each try. If its time ran out during that question, it took the link for down, and that replaced its line's true refusal.

**Fix.** A connected call whose time runs out there ends with the line's last refusal.

**Test.** `test_a_question_that_the_deadline_cuts_short_blames_no_link` in tests/client/test_waiting.py.
