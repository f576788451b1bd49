# On a machine that was short of CPU, admitted orders failed far more often than stated

**Found by.** The independent check, and replays on hosts that withheld CPU time.

**How it showed.** Up to twenty times as many orders failed as their chances allowed, nearly all as `handover_missed`.

**Cause.** A link fits one exponential tail to the ninth decile of its last 32 hand-overs. Stalls are rarer and far longer than that.

**This bug is open, as its fix was undone.** An independent test found that the fix [refused a link's orders for good](followers-stalls-never-lapse.md), [refused those of other nodes](one-nodes-stalls-cost-other-nodes.md), and
[shut weak links](short-stalls-shut-weak-links.md) that had fulfilled 123 of 129 orders. Those outages were worse than the false chances. Commit c5e87304 has the code.

**The attempt.** `link/stalls.py` pools the late timers of a machine's nodes, and `policy/hand_over.py` gives them a tail of their own.
We pool timers and not hand-overs, so that one slow application costs no other. The kernel's count of waits was not used, as it gives a mean and no tail.

These are eight virtual lives each. Pairs last 30 ms, or 45 ms in the last two rows.

| Case | Fulfilled, before and after | Failed and stated, before | and after |
|---|---|---|---|
| A flood on two CPUs | 3,654 and 3,663 | 9 and 4 | 6 and 4 |
| A flood on an idle machine | 818 and 819 | 7 and 1 | 3 and 1 |
| A third of the time is withheld from 8 busy links | 6,366 and 5,858 | 133 and 16 | 129 and 62 |
| The same for 40 quiet links | 1,804 and 1,361 | 40 and 2 | 21 and 21 |
| 3% of the wake-ups stall for 3 ms | 3,734 and 3,643 | 72 and 16 | 74 and 61 |
| 15% do | 3,378 and 3,098 | 235 and 47 | 142 and 93 |

These are three alternating runs of 8 s on real processes, on four cores for each scenario. The machine ran nothing but these, side by side.

| Scenario | Fulfilled before | and after | Failed and stated, before | and after |
|---|---|---|---|---|
| `overload --scale 0.5` | 1,177 to 1,188 | 1,175 to 1,190 | 44 and 65 | 47 and 64 |
| `crowded --scale 0.5` | 982 to 1,000 | 983 to 1,006 | 24 and 32 | 26 and 32 |
| `fleeting --scale 0.5` | 1,215 to 1,270 | 1,154 to 1,260 | 114 and 127 | 113 and 123 |
| `tidewater --scale 0.125` | 478 to 480 | 477 to 480 | 3 and 5 | 4 and 5 |
| That at load 20 | 2,112 to 2,459 | 2,146 to 2,534 | 15 and 23 | 17 and 23 |
| Three links of `overload` on one core, beside a busy loop | 294 to 350 | 266 to 326 | 37 and 20 | 27 and 23 |

**Cost.** A starved machine refuses more, and too much where stalls have a fixed length, as in the fourth row. An order takes up to 0.6% more bytecodes, and its reservation two more numbers.

## What failed

| Tried | Result |
|---|---|
| Counting stalls however rare they are, in the commit "Allow for a machine's stalls in margins and chances" | `fleeting` fell from 1,281 to 1,368 orders to 944 to 1,114 on a quiet machine, and failed no fewer. |
| Lowering the chances, but keeping the margins | With 15% stalled, 1,613 were fulfilled. |
| Five wake-ups for each hand-over, in place of three | The third row had 105 and 62, but fulfilled 5,037. |
| Adding up the stalls of one hand-over | The flood below failed 63. With 15% stalled, 2,189 were fulfilled. |

## What is left

Timers show a shortage only once it has begun. Half of the third row's failures came in its first second. When light traffic jumps twentyfold, 81 of 755 orders fail
where 1 is stated. In the life that we traced, all were admitted in the first 0.1 s, and half before any timer had stalled. When the CPUs turn five times slower at once, 147 fail where 22 are stated, against 163 before.

**Test.** `test_quiet_links_allow_for_the_stalls_that_their_machine_has_seen` in tests/virtual/test_full_machine.py. It is an expected failure, and so is the jump's test beside it.
