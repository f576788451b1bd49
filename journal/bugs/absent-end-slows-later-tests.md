# A link that lacked tests waited far too long for new ones

**Found by.** The seed search, as `drains` 7100133 and `moves` 95110257.

**How it showed.** After the station and an end had moved, measured orders stood still for 18 s at 20 pairs a second, and for 6.6 s at 1,000.

**Cause.** The station went on asking for samples while an end was away. It took the missing results for slow messages, and so made each sample 5 s longer. On the slow link it waited 15 s for results that had gone with the moved end.

**Fix.** When an end has a new session, the station forgets what it had concluded from that end's silence, and begins a new sample. Both seeds pass in 12 of 12 lives.

**What no fix can change.** If no clock outlives the stop, [nothing tells how old the tests are](reboot-of-unknown-length-is-guessed.md), and the link must make new ones before it promises a fidelity.
That is all that `drains` 7101167 shows: its sample took 0.9 s. The manual defines `link_noisy` as poor pairs or too few tests, so the reason is true.

**Test.** tests/virtual/test_slow_link_after_moves.py.
