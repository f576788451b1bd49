# Groups stay refused for `delay`

**Found by.** The developer who ran [0.4.0's GHZ example](last-releases-ghz-example-hangs.md) on three cores of a loaded machine.

**How it showed.** After some 25 groups of 3 × 4 pairs, every further one was refused for `delay`, until the run was stopped 30 s later. One run ended with `hopeless`. Each leg was admitted with a chance near 0.6, where it had had 0.98.
Before that example's fix, a similar loop had 262 of 700 groups refused, for causes that were not recorded. With that fix's extra quotes switched off, 257 of 400 were refused for `delay`.

**Cause.** A few slow hand-overs raise an application's lag, which lowers the legs' chances. Only another hand-over or a ping lowers it again, and a lead pinged only after a refusal of its own. A leg has the confidence 0, so the leads admitted every leg, and the hub's library refused the group. A slow sensor had the same effect, with the cause `queue`.

**Fix.** A lead times its delays again when a leg of a first round is cancelled, which is all that it sees of a group's refusal. A group that runs causes no ping.
On the virtual cluster, pauses of 25 ms in the applications left one run of 18 stuck, with 52 refusals in 13 s. That run now has one.

**What was ruled out.** The quotes of a refused group name no receiver, so a ping after those would miss a slow sensor.

**Test.** `test_groups_are_admitted_again_once_slow_hand_overs_have_passed`.
