# One late greeting kept a serving link down in `status`

An independent test of the channel held back one greeting of a link's former station, and delivered it after the link had got a new one. Orders were fulfilled, but `status` called the link down for good.

**Cause.** The channel stored what a refused greeting said until the next good greeting, and a sound session has none. Nothing shows that a refused greeting is fresh.

**Fix.** `Channel.mismatch` only explains a silence. It says nothing while the session's other end answers, or once that has been heard again, and it lapses after 22 s. A refused greeting also probes the session, so a true mismatch shows within a second.
The 22 s are the longest gap between an idle session's keep-alives, and 2 s more.

That rule alone was too strict, and failed `test_status_names_the_part_whose_files_lack_a_move`. A node with old files can have a sound session with a former part, while its successor greets in vain.
So beside a session, greetings count as long as two have come in the last 4 s.

**Test.** `test_a_late_greeting_of_a_former_part_says_nothing_of_the_present_one` in tests/wire/test_parties.py.
