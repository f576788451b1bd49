# Chances when the host withholds CPU time

**The problem.** When a host withheld 18% of the CPU time, `town` failed 2% of its orders, which were told 0.999. A link's delays ignore their worst samples and have a short tail.
So a stall of 10 ms in one hand-over of twenty never shows in them, and a link of the metro has too few orders to learn it from failures.

The figures are from virtual time unless the text says otherwise. In the main case, each process of `tidewater` has its own CPU, which the host takes for 5% of the time, in stalls of 10 ms on average.

## The design

link/stalls.py counts the timers that run over 4 ms late, in cells that a machine's nodes share. It gives the part of the time that a hand-over would stand still, and the stalls' mean length.
A plan adds that risk to its chance. It also takes the youngest pairs, lets lone pairs wait less for each other, and picks the safest of four margins.

| Case | Failed and stated, before | After | Fulfilled, before and after |
|---|---|---|---|
| `tidewater --scale 0.15`, 14 s, three seeds | 105 and 15 | 50 and 39 | 92%, 77% |
| The same at scale 0.04, for 30 s, with a draft | 49 and 10 | 40 and 22 | 93%, 89% |
| Two CPUs that lose a third of their time; pairs last 30 ms | 127 and 80 | 100 and 132 | 44%, 44% |
| The same with 40 quiet links | 23 and 1.5 | 32 and 12 | 96%, 95% |
| A hub that loses a quarter of its core, in stalls of 3 ms | 23 and 8.7 | 16 and 9.5 | 99.7%, 99.8% |

**The price is refusals.** Sets whose pairs last 50 ms have a true risk of about 5% in the main case, and are now refused at the default confidence. A small machine has few timers, learns slowly, and still states about half of the risk.

## On a full machine

The first version refused for stalls there too. These are three runs each of `tidewater --load 10` on 32 real cores, in turn, with folders in memory.

| | Stored orders a second | Kept | Failed and stated |
|---|---|---|---|
| Without the stalls | 2,155, 2,546, 2,778 | 99.12, 99.34, 99.42% | 170 and 139; 148 and 196; 144 and 234 |
| Refusing for them | 2,511, 2,460, 2,517 | 99.49, 99.42, 99.58% | 113 and 188; 133 and 207; 97 and 206 |

The host disturbed the first two runs of the upper row. On a quiet host, refusing cost a tenth of the goodput, nearly all in sets, and the chances were true without it. Five pairs on eight cores lost 7%. A calm metro showed no difference.
A full machine's one delay already allows for some of those waits, and we could not tell how many. Ignoring stalls under three times that delay, or taking the greater of the two risks, understated the two CPUs' failures again: 105 against 68, and 106 against 80.
So where the CPU is short, stalls now lower the stated chance, down to the confidence, and only the delays refuse an order. We did not repeat the runs on 32 cores with that rule.
Three very noisy pairs on eight cores served 556 to 676 a second with it and 341 to 604 without stalls. They failed 161 where 179 were stated, against 169 and 103.

## What failed

| Option | What happened |
|---|---|
| The stalls as a second tail of the hand-over, in every formula | Margins grew to 49 ms of a life of 50, since the balance that sets them knows nothing of the deadline. Sets were refused, and lone pairs missed their deadlines. |
| That, with the margin capped at a third of the life | Only 44% of the sets were served. The best margin was 8 ms, between the 22 ms of a calm link and the 1 ms of the last resort. Four candidates and their whole risk gave 72%. |
| Counting timers alone | Most of a node's timers wait for an answer, and run only if a stall holds that up. On one CPU they showed 11% where the truth was 4.4%. Each order now counts as a little time without a stall. |
| Weighing each timer by the stalls' mean length | The estimate fed on itself, and ranged from a third to three times the truth. |
| Four processes at risk, on any machine | On one CPU the station stands still too, and binds nothing meanwhile. A weak link was refused an eighth of its orders, with a true risk of 1.7%. |
| Counting long pauses as stalls | Four pauses of a second had a link refuse orders long afterwards. Ignoring them left a starved machine's figures standing after it had recovered. So one ends the spell. |
| Counting waits of barely over 4 ms | They are the tail of a busy machine's usual delays. They added a risk of 0.0005, and made plans change for nothing. |
| Timers of their own, as an unbiased sample | Not built. 200 wake-ups a second would cost a calm metro about 1% of its CPU time. |

## Messages that turn slow on an idle link

Half of the missed hand-overs of `fleeting` with `delay2.5` came in its first 0.1 s. Those orders were judged by round trips from before the delay began.
An idle link now asks its station and peer before it promises pairs that last under 20 ms, and times them for 24 ms if the first answer is late. That costs such an order about 2 ms.

Over six seeds, the kept share rose from 97.2 to 98.0%, and the fulfilled share fell from 0.335 to 0.321. `benchmarks.targets` gives 98.2% and 0.315, and with `delay1` 99.2% and 0.852.
The target of 0.35 is out of reach at a confidence of 0.95. Only an order that finds its link idle has that chance. And on the link whose pairs last 4 ms, the admitted orders already fail 7% of the time.

## What we found no fault in

| Figure | What limits it |
|---|---|
| `tidewater --load 10` keeps 99.5% in virtual time. | Its sets are admitted down to a chance of 0.95 on busy links, and 1.6% of them fail for photons. A full machine's missed hand-overs come on top. |
| `overload` with `sync8+delay2.5+loss5` keeps 98.6%. | The same. 89 orders failed where 124 were stated. |
| `quick` serves 98.5% at 9 ms, and 98% on real processes. | The rest are refused for their delays. A slower machine refuses more. |
| The independent check's modest application gets 87.7% of its orders beside the flood, and 88.5% without it. With hand-overs of 2 ms and not 1, it gets 80.7%, as in real runs. | Its sets need 130 of their 200 ms. Of 66 refusals, about 25 had waited until their chance was 0.90 to 0.95. About 12 each were behind the application's own order, behind holds of 100 ms, and behind orders that could not afford to be passed. |
