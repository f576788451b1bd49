# Version 0.7.0 on hosts that are short of CPU

## The question

On 16 hosts of eight cores that are short of CPU, at [the country's](country.md) load for each host, does 0.7.0 fulfil more orders than 0.6.0 (5ab01d3d)? The target is 1.3 times as many.
Are its chances true there, with pooled failures of at most 1.25 times those stated, and is its audit clean?

One machine cannot say. Made-up stalls on one machine once suggested that the pace lost the orders, and real hosts showed the opposite. This version changes both the pace and the risk of stalls.
So we play `field --scale 7` for 20 s with its folders in memory, and alternate the versions on the same hosts, three times each.

## The answer

**It misses both targets, and its audit is not always clean.** At a4fadf52 it fulfils about 0.85 times what 0.6.0 does when the hosts withhold as much. Its orders fail 1.5 to 1.7 times as often as stated, where those of 0.6.0 fail 2.7 to 2.8 times as often.
Two of its three runs had late outcomes, as did both runs of 0.6.0 in those minutes.

- **The speed work gains nothing here.** Before [the record of hand-overs](one-record.md), at d5cddd14, it fulfilled 0.97 times as many orders, on as many cores and with as many wake-ups.
- **The record of hand-overs buys truer chances with about 15% of the goodput.** While the hosts withheld 6 to 9%, its drafts failed 1.25 to 1.38 times what they stated, against 1.7 to 2.5 for 0.6.0.

## The runs

The machines were virtual, with a tunnelled network that uses their cores and has a round trip of 2 ms or more. Their processors can differ in speed. There was no etcd, and no machine was lost.
Each run had 840 nodes and about 112,000 orders, and each was merged and audited by its own version. The runs are in the order in which they were played, within 25 minutes. Shares are in percent.

| Version | Seed | Withheld: mean, median, most | Fulfilled | Refused for `cpu` | Unanswered | Failed / stated | Fulfilled at the median, 90% and last host | Nodes' cores | Audit |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 7201 | 8.3, 3.9, 32 | 73.4 | 21.0 | 3.1 | 1,369 / 548 = 2.50 | 84, 66, 17 | 41.4 | clean |
| draft 1 | 7201 | 6.5, 4.5, 24 | 70.3 | 24.3 | 2.8 | 957 / 761 = 1.26 | 78, 59, 19 | 46.6 | clean |
| d5cddd14 | 7201 | 8.6, 4.2, 45 | 71.4 | 22.7 | 3.6 | 1,166 / 463 = 2.52 | 82, 56, 8 | 42.4 | 2 late, 1 overstated |
| draft 1 | 7202 | 9.1, 4.4, 42 | 64.0 | 29.2 | 4.3 | 919 / 724 = 1.27 | 73, 47, 6 | 47.2 | 3 late, 1 overstated |
| d5cddd14 | 7202 | 5.1, 3.9, 23 | 82.9 | 13.2 | 1.7 | 864 / 454 = 1.90 | 90, 67, 41 | 41.7 | 1 overstated |
| 0.6.0 | 7202 | 5.9, 3.9, 19 | 82.0 | 14.3 | 1.5 | 1,034 / 527 = 1.96 | 89, 59, 49 | 41.0 | clean |
| draft 2 | 7203 | 8.2, 3.0, 31 | 66.7 | 27.6 | 3.0 | 845 / 678 = 1.25 | 76, 49, 13 | 46.1 | clean |
| 0.6.0 | 7203 | 6.5, 2.3, 35 | 86.0 | 10.6 | 1.3 | 869 / 509 = 1.71 | 91, 81, 28 | 43.0 | clean |
| d5cddd14 | 7203 | 7.3, 2.9, 34 | 79.7 | 16.1 | 2.0 | 1,057 / 509 = 2.08 | 86, 76, 26 | 43.1 | 2 overstated |
| draft 2 | 7201 | 7.4, 5.2, 33 | 73.6 | 21.6 | 2.2 | 949 / 692 = 1.37 | 79, 68, 10 | 46.8 | clean |
| draft 2, old set timers | 7202 | 6.6, 5.8, 27 | 72.7 | 20.5 | 3.1 | 853 / 619 = 1.38 | 80, 69, 10 | 46.0 | 2 late, 1 overstated |
| draft 3 | 7202 | 5.8, 5.3, 17 | 70.0 | 25.1 | 2.9 | 716 / 556 = 1.29 | 79, 50, 10 | 44.4 | clean |
| mean, gentler | 7202 | 6.9, 2.3, 27 | 71.7 | 23.4 | 2.8 | 1,009 / 441 = 2.29 | 83, 41, 10 | 42.5 | 2 overstated |
| draft 3, loose pace | 7202 | 7.4, 5.3, 20 | 65.3 | 29.0 | 3.2 | 838 / 664 = 1.26 | 76, 43, 12 | 46.9 | clean |
| mean | 7201 | 8.0, 5.8, 20 | 74.9 | 19.1 | 3.1 | 1,303 / 765 = 1.70 | 81, 59, 21 | 47.1 | 6 late, 1 overstated |
| 0.6.0 | 7201 | 11.8, 8.8, 49 | 65.0 | 27.1 | 5.1 | 1,669 / 614 = 2.72 | 72, 45, 9 | 43.3 | 2 late |
| mean | 7203 | 11.8, 8.5, 57 | 58.9 | 31.5 | 7.2 | 979 / 588 = 1.66 | 70, 18, 2 | 45.9 | 13 late |
| **a4fadf52** | 7202 | 13.9, 10.7, 56 | 48.7 | 41.5 | 7.2 | 1,056 / 630 = 1.67 | 61, 24, 2 | 46.7 | 3 late |
| **a4fadf52** | 7202 | 15.1, 13.3, 53 | 42.2 | 45.7 | 9.7 | 890 / 540 = 1.65 | 50, 13, 3 | 46.1 | clean |
| 0.6.0 | 7202 | 12.5, 7.9, 51 | 62.1 | 27.5 | 7.9 | 1,287 / 465 = 2.77 | 74, 16, 5 | 42.7 | 5 late |
| **a4fadf52** | 7203 | 10.3, 5.4, 46 | 63.1 | 26.9 | 7.2 | 842 / 551 = 1.53 | 76, 23, 4 | 46.7 | 2 late |
| no stalls | 7202 | 5.7, 3.5, 31 | 82.9 | 12.1 | 2.8 | 982 / 373 = 2.63 | 90, 83, 12 | 41.8 | 1 late, 8 overstated |

*Late* is `late_outcome`, and *overstated* is `chances_overstated`. The audit of 0.6.0 excuses nearly all of these failures, so its clean runs say nothing about its chances. Today's audit leaves most refusals for `cpu` unverified, as that one did.

The drafts are those of the record of hand-overs, and were not kept. Like a4fadf52, they take the greater of two hosts' stalls. The variants below were trials.

| Variant | What differs |
|---|---|
| old set timers | Lone pairs get a set timer as in 0.6.0. |
| loose pace | Missed hand-overs never tighten the pace. |
| mean | A link takes the mean of its two hosts' stalls. |
| mean, gentler | It also has the loose pace, and failures raise the risk less. |
| no stalls | This is a4fadf52 with a record that never reports a stall. |

### Comparing them

The withheld time doubled during the test, and a4fadf52 met the worst of it. The five runs of 0.6.0 lie within 5% of one line: 103.6% fulfilled, less 3.3 points for each point of mean withheld time. This table divides each run by that line.
It is rough: the line ends at 12.5%, and a version that takes more CPU time may also have more withheld. Against the two runs of 0.6.0 that were nearest in time, a4fadf52 fulfilled 0.81 times as many.

| Version | Fulfilled, over the line | Failed over stated, of the orders that the audit tests |
|---|---|---|
| d5cddd14 | 0.95; 0.96; 1.00 | 2.05; 1.68; 1.98 |
| The seven drafts with the greater of two hosts' stalls | 0.83 to 0.93 | 1.13 to 1.33 |
| **a4fadf52** | **0.85; 0.79; 0.91** | **1.39; 1.36; 1.36** |
| mean | 0.97; 0.91 | 1.65; 1.28 |
| mean, gentler | 0.89 | 2.20 |
| no stalls | 0.98 | 2.41 |

So the mean gives back some goodput and loses the true chances, and the greater of the two stays.

## Where the orders and the time went

- **The risk of stalls costs the goodput, and not the pace.** With no stalls, the one run was as good as 0.6.0. The loose pace gained nothing.
  The loss is mostly in `prompt`, with its deadline of 50 ms. In the calmer minutes the drafts fulfilled 46 to 62% of it, against 65 to 80%. Measured orders got 90 to 93%, against 90 to 95%.
- **Allowing for stalls also takes a tenth more CPU time, for fewer orders.** The nodes took 44 to 47 cores in place of 41 to 43, and 42 with no stalls. In the calmer minutes they also woke about 7% more often. The set timers are not the cause, and we did not find what is.
- **The chances are false on the worst hosts.** In the three runs of a4fadf52, links whose hosts both lost at most 10% failed 435 times against 510 stated. Links with a host that lost over 20% failed 1,212 times against 414.
- The last hosts were last as up to 56% of their time was withheld. With a4fadf52, the median host spent 36 to 40% in user code and 18 to 19% in the kernel, and was 29 to 33% idle. With 0.6.0 it was 35 to 42% idle.
- A fulfilled stored order waited 18 to 22 ms at the median and 70 to 84 ms at p99. With 0.6.0 that was 16 to 20 ms, and 68 to 80.

## The late outcomes

We traced all 39 in the applications' records, without stacks. Each was a `failed`, and the audit is unchanged.

- **Thirty-seven are the known issue of many short freezes.** They came 16 to 102 ms late, with 3 to 13 freezes. Between those, the process seemed to run for 5.3 to 10.7 ms in all, where the audit allows about 5.
  They come in clusters: the 13 of one run were in one process and one spell.
- **Two, at d5cddd14, had no sure freeze.** They came 3.9 and 5.3 ms late in one process, after two doubtful spells of about a millisecond. It told `stored` and `lost` first, taking over a millisecond for each. We do not know why it was so slow.

## What stands in the way

The hosts have idle time, but what they withhold comes in stalls that a deadline of 50 ms cannot absorb. Today's choice is between refusing such orders and misstating their chances.
The next steps are to find the CPU time that allowing for stalls takes, and to state a higher risk on the worst hosts and a lower one on the others.
