# The chances of short stored orders

**The problem.** The scenario of orders with deadlines of 9 to 25 ms failed the audit on real processes, with no fault. On six links, 96 of 2,388
admitted orders failed where 19 were stated. The orders of 12 ms that were told 0.998 failed one time in ten.

## The causes

Each order's plan was logged beside its real steps: 1,949 orders on three cores of a busy virtual machine, and 1,650 in virtual time. Times are in ms.

| Step | Planned, real | Real: mean, deviation | Planned, virtual | Virtual: mean, deviation |
|---|---|---|---|---|
| From the admission until the station is armed | 6.5 | 4.5, 1.5 | 5.9 | 3.5, 0.6 |
| From the last binding until the outcome | 3.6 | 2.2, 1.3 | 4.7 | 2.2, 0.4 |

1. **Neither step had a spread.** Each was one cautious time, so with pairs ready the chance jumped from 0 to 0.998. The real sum has an exponential tail: 9.5 ms at p90, 13.4 at p99 and 16.9 at p99.8.
2. **The plan's own variation was noise.** Its correlation with the real time was 0.08. It rested on the last 32 samples of each delay, or on two after a spell. Tight orders got in just when that noise was low.
3. **The station gave up too soon.** It stopped binding a slow closing before the deadline. Of 96 failures, 77 had no pairs, although some were acknowledged with 5 ms to spare.
4. **Some waits were in no delay.** These are the station's wake-up, the emptying of the memory and the holder's own wake-up.

## The design

link/lead/short_orders.py times the two steps as wholes, and plans with their means. The risk adds an exponential wait with their spread. The station binds until the quickest closing would be too late.

| Option | Result |
|---|---|
| Add a spread to the cautious times | Not built. They are 3.4 to 4.9 ms too long on average, so this could only refuse more. |
| Build the spread from the single delays | Not built, for causes 2 and 4. It would also need a new formula for each change of the path. |
| Time the whole order, for each link | Not built. One late or lying application would then shut out the others' short orders. |
| Time the opening for each link, and the closing for each pair of applications | Chosen. No application has a part in the opening. |
| Time every stored order | Not built. It costs each order some hundreds of bytecodes, and a spread of 2 ms is nothing to a deadline of 200. |

- A step is stored as its excess over the sum of its delays. So a disk that turns slow shows after two syncs, and not after a hundred orders. If the path loses a sync, that sum should lose it too, but the excess covers a wrong sum.
- The spread is e times the mean excess over the mean. That is exact for an exponential wait, 1.08 deviations for a normal one, and one stall hardly moves it.
- An order that is given up counts as its time so far plus one spread. Leaving those out would hide the tail.
- The first version rounded means and spreads up, and never let the guess at a closing exceed the sum of its delays. Orders of 17 ms were then told 4.2% and failed at 2.8%, while 12 of 96 orders of 12 ms failed against 4.7.

## Results

Both builds ran at once on the same eight cores of a busy machine, each with six links for 40 s. A cell has the share fulfilled, and the failures against those stated.

| Deadline | Before | After |
|---|---|---|
| 9 ms | 0.3%; 8 against 0.2 | 0.1%; 0 against 0.1 |
| 12 ms | 36%; 173 against 50 | 7%; 25 against 11 |
| 17 ms | 97%; 75 against 48 | 94%; 66 against 117 |
| 25 ms | 99.9%; 1 against 2 | 99.9%; 0 against 3 |
| The audit | failed | passed |

There an order of 12 ms fails one time in eight, so it is rightly refused at a confidence of 0.95. Where the steps are even, the link admits more than before:
in virtual time, a lone flow's orders of 13 ms went from 13% to 88% admitted, and none failed.

Five new seeds of all 24 links, for 40 s each, passed the audit. Other work made those cores far less punctual, so they served 0%, 0.5%, 56% and 94%.
Of 66,533 admitted orders, 1,915 failed where 2,458 were stated. But 54 of the 352 orders of 12 ms failed against 17, half of them in the first two seconds.

Goodput in virtual time stayed within 0.002 on `overload`, `rough`, `uneven` and `crowded`, and rose by 0.004 on `fleeting`.

## The few that get in

The guess was that these rest on lucky figures. That was the lesser half. A wider spread made 12 ms orders fail *more* often, 9% against 3%, and nearly all as `handover_missed`.
An order that barely fits is tried with the narrowest margin, which spares it the emptying. That plan bound the *oldest* usable pairs, and a full memory always has one at the margin's edge.
So about a fifth of those hand-overs came too late, where the plan said none would. A short order now gets the youngest pairs.

The table has a lone flow on 16 new links with uneven delays, at an order every 2 s. A cell has the share admitted, and the failures against those stated. The true risks are about 12, 6, 4 and 1.4%.

| Option | 9 ms | 10 ms | 11 ms | 12 ms |
|---|---|---|---|---|
| Before | 7%; 31 against 5 | 35%; 89 against 23 | 75%; 98 against 44 | 95%; 34 against 39 |
| Only a wider guess and a doubt that shrinks with the count | 0%; 1 against 0 | 2%; 10 against 2 | 11%; 24 against 8 | 37%; 56 against 24 |
| Only the youngest pairs | 9%; 21 against 6 | 32%; 27 against 20 | 80%; 36 against 39 | 95%; 17 against 41 |
| The youngest pairs and a wider guess (chosen) | 2%; 1 against 2 | 22%; 14 against 14 | 58%; 28 against 36 | 87%; 26 against 42 |

- The guess has 2.3 times its spread, and no longer adds half a sync to its mean. A quick link still admits all of its 6 ms orders. On even delays a lone flow's 13 ms orders went from 57% to 53% admitted, and 0.5.0 asks for 13.7 ms there.
- A sum of delays that is lower than usual lowers no figure. Refusals fade only figures that are worse than the guess, or a hopeless flow would make a link forget that it is quick.
- A factor of 1.15 on measured spreads went. It refused 8% of the 17 ms orders where 0.5.0 refused 3% and failed 2.5%.
- A window of 384 orders, and a doubt of 1/√n on the measured spread, gained nothing that showed above the noise.

0.5.0 and this rule, with the guess still at twice its spread, ran at once on the same busy cores for 70 s, each with four links. A cell has the share fulfilled, and the failures against those stated.

| Deadline | 0.5.0 | Now |
|---|---|---|
| 12 ms | 19%; 121 against 32 | 2%; 4 against 4 |
| 17 ms | 85%; 179 against 137 | 85%; 105 against 171 |
| 25 ms | 99.3%; 2 against 2 | 99.5%; 3 against 8 |

Five new seeds of all 24 links passed the audit with the final rule, on busy cores. No order of 9 ms got in. At 12 ms, 36 of 59,613 did, and 7 failed against 1.7.
At 17 ms, 40% were served, and 1,133 failed against 1,624. At 25 ms, 97% were served, and 164 failed against 347.

## Orders that come too late for a warm memory

On a link of 200 pairs a second, real processes failed 225 of 226 orders of 7 ms that were told 0.78. Their arms reached the station too late. An order without pairs counted as bad luck with photons there, so only the quick survivors taught the link.
An order that expires now counts too, if its forecast found the memory stocked. The same run then admits about 15 such orders, and refuses the rest.
Counting every order that left without a herald was wrong, as some leave long before they expire.

The price is more refusals near the cliff. Over eight virtual seeds with uneven delays, 77% of the orders of 15 ms were served before, and 66% are now. Single seeds range from 24 to 92% either way. Without the factor of 1.15 on measured spreads, 90% are served.

## What is left

- A link only estimates a risk, so it cannot tell 4% from 6% at once. A deadline just within the limit is often refused.
- A link that refuses all of its short orders learns nothing but its disks' speed. A probe could time both steps, and was not built.
- Other applications bound only the guess at a closing. A late one can still cost a newcomer's tightest orders about as much as the opening is late.
- Legs of groups, and measured orders, keep their own formulas.

## The widening has a bound

The factor on a guess first applied to a long path's delay too. With 15 ms each way, a follower's orders of up to 156 ms were then all refused, and so never corrected the guess, where 19 of 60 had been served.
One run of large orders fell from 25 to 10. The widening now adds at most 3 ms, which gives 28 and 21. It changes nothing for spreads under 2.3 ms.

## Lucky estimates, and unlucky ones

Two faults were left. A deadline that a link nearly always refused got in now and then, and failed at its true rate. And a few new links refused nearly all of their 15 ms orders for half a minute.
Both came from noise in the estimate. A spread that rests on 128 orders has a standard error of 13%, which moves a risk of 5% by half of itself. One estimate in a thousand is therefore a third of the true risk.

| Change | Why |
|---|---|
| The herald says how long the station has had both arms. | The opening was read from the time of the binding, and so only from orders with no part for photons in it. On a link of 400 pairs a second that was hardly any order, and a wide guess stayed for good. |
| A steady step rests on 1,024 orders, and on 32 once the latest differ by more than luck. | A lucky hundred no longer move it. |
| A spread is widened by its standard error. | That is 5% on a steady link, and 27% on a changing one, but at most 0.4 ms. Without that bound, a slow reader was denied its share in one life of ten. |
| A first stall counts for two spreads, and not for six. | One slow order of two made a spread of 8 ms, where the truth was 1. |
| A refusal for delays has a slow disk timed again. | Refused orders bring no sync, so an unlucky figure stayed. Alone, this made matters worse: it gave the guess more chances to be lucky. |
| A disk that has had few syncs gets a wider guess. | Twelve syncs at every start did less well (2.3% in the table below), and cost every node. |

The table has virtual links with uneven delays. A cell has the share admitted, and the failures against those stated.

| Orders | Before | After |
|---|---|---|
| 8.5 ms, in the first 3 s of 400 links | 1.8%; 22 against 7.5 | 0.1%; 0 against 0.3 |
| 9 ms, the same | 5.8%; 72 against 37 | 0.3%; 2 against 1.9 |
| 12 ms, the same | 77%; 116 against 343 | 66%; 90 against 309 |
| A true risk of 9%, on a step whose speed varies by a quarter, for 240,000 orders | 2.1%; 304 against at most 248 | 0.007%; 2 against at most 1 |

The worst of 60 links served 42% of its 15 ms orders before, and serves 80% now.
