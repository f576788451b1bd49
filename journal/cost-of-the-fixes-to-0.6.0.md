# What the fixes to 0.6.0 cost together

**The small networks deliver about what they did. The metro takes 9 to 16% more CPU time and 5 to 6% more memory, and it fulfils fewer orders on a full machine.** No audit found a violation, but that of `swarm` left fairness undecided.

[A later trace](routine-work.md) found the cause of the CPU time and the memory, and no loss of goodput on a quiet host.

## Every scenario

0.6.0 is 5ab01d3d, and "now" is 93c77321, so later fixes are not counted. The runs are those of `benchmarks.targets`, at their full lengths, and the two commits took turns.
**Each figure is a single run of one seed, 97213, on a virtual machine of 32 cores** (AMD EPYC), so small differences mean little.

A cell has the main figure, the percentage kept, and the service's cores. In brackets is the share of CPU time that the host withheld, where it reached 1%. A bold figure misses its floor or target.
The last column has the failures against those that the chances stated, for 0.6.0 and then for now. Where the audit tested fewer orders than all, those figures follow in brackets. Today's audit excuses less, and pools the links.

| Run, and its figure | 0.6.0 | Now | Floor or target | Audit: failed/stated |
|---|---|---|---|---|
| `overload`, share of capacity | 0.961; 98.76; 1.89 | 0.965; 98.81; 1.72 | 0.96; 98.5 | 112/147 (109/144); 108/144 |
| `overload --load 2` | 0.984; 98.45; 2.11 | 0.985; 98.60; 2.22 | 0.98; 97.5 | 144/228 (142/228); 130/229 |
| `overload`, `sync8+delay2.5+loss5` | 0.9310; 98.58; 1.82 | **0.9299**; 98.51; 1.80 | 0.93; 98.5 | 83/105 (none); 87/109 (none) |
| `overload`, `stall200` | 0.960; 98.62; 1.61 | 0.963; 98.74; 1.59 | 0.95 | 83/98 (75/90); 76/98 (69/91) |
| `overload`, `sync40` | 0.960; 98.71; 1.65 | 0.963; 98.79; 1.60 | 0.9; 98 | 78/101 (78/100); 73/98 (73/97) |
| `rough` | 0.952; 98.75; 1.78 | 0.951; 98.50; 1.84 | 0.945; 98.5 | 45/59 (32/44); 54/59 (32/43) |
| `uneven` | 0.939; 98.86; 2.17 | 0.932; 98.73; 2.40 | 0.93; 98.5 | 126/170 (123/169); 140/179 |
| `crowded`, and % of modest orders | 0.798, 96.5; 99.69; 2.36 | 0.797, 96.4; 99.68; 2.48 | 0.79, 95; 98.5 | 23/39; 24/40 |
| `crowded`, `sync40`, % of modest orders | 95.4; 99.78; 2.06 | 96.0; 99.68; 2.03 | 90 | 11/29; 16/28 |
| `fleeting`, % of orders | 93.1; 99.17; 1.75 | 92.3; 98.82; 1.76 | 89; 98 | 26/76 (23/76); 37/63 |
| `fleeting`, `delay1`, virtual | 87.2; 99.15 | 87.0; 99.05 | 85; 98 | 25/65 (25/64); 28/66 (28/65) |
| `fleeting`, `delay2.5`, virtual | **34.2**; **97.53** | **33.4**; **97.99** | 35; 98 | 29/38 (28/38); 23/37 (22/37) |
| `pulse`, % of `array` and `sense` | 99.78, **98.99**; 99.71; 1.03 | 99.56, **98.79**; 99.50; 1.09 | 99; 99 | 4/4; 7/4 |
| `bright`, % of the worst kind | 100; 100; 5.73 | 99.99; 99.99; 5.98 | 99; 99.5 | 0/13; 1/13 |
| `tunable`, sets a second, % of `weak` | 69.9, 95.8; 99.73; 2.30 | 69.7, 93.1; 99.61; 2.35 | 68, 85; 98.5 | 14/165; 20/85 |
| `town`, % of the worst kind, `prompt`'s p50 and p99 in ms | 100, 6.2, 13.0; 100; 5.81 | 100, 5.9, 12.2; 100; 5.66 | 99.9, no longer waits | 1/51 (0/50); 0/48 |
| `field`, % of the worst kind, `prompt`'s p99 in ms | 99.98, 12.8; 100; 5.77 | 99.98, 10.9; 100; 5.02 | 99.9, 20 | 0/48 (0/47); 0/48 |
| `quick`, % of orders of 9 ms, and of the worst other kind | 98.98, 99.99; 99.90; 4.38 | 99.78, 99.99; 99.92; 4.03 | 95, 99.9; 99.5 | 47/293 (30/288); 36/126 (21/125) |
| `rolling`, % of orders, seconds after a kill and a lost host | **97.66**, 0.037, **1.32**; 99.96; 7.26 | **97.50**, 0.046, **1.35**; 99.92; 7.44 | 97.8, 0.1, 1.2; 99.5 | 7/38 (0/37); 15/36 (7/36) |
| `storm`, slowest recovery in ms, untouched links | 52, 0.999; 99.48; 3.35 | 60, 0.997; 99.56; 3.89 | 300, 0.95 | 30/28 (27/27); 25/27 (24/27) |
| `tidewater-serial`, % of stored orders | 99.55; 100; 3.96 | 99.50; 100; 4.51 | 99; 99.5 | 0/16; 0/16 |
| `tidewater`, % of stored orders, MB | 97.02, 4,908; 99.67; 3.08 | **96.91**, **5,147**; 99.62; **3.57** | 97, no more; 99.5; 0.8 times | 13/19; 15/19 |
| `exchange`, % of stored orders | 100; 100; 11.6 | 100; 100; 12.6 (3%) | 98; 99.5 | 0/27; 0/27 |
| `exchange --load 3`, stored orders a second | 3,335; **99.46**; 19.8 | 2,559; 99.94; 16.9 (7%) | 99.5 kept | 145/52 (1/29); 13/29 |
| `tidewater --load 10` | 1,859; **98.51**; 19.8 (3%) | **1,467**; **99.08**; 17.5 (12%) | 1.5 times; 99.3 | 250/268 (6/136); 123/78 |
| `tidewater --load 20` | 1,266; 99.17; 17.1 (15%) | **1,231**; 99.73; 17.5 (9%) | 1.25 times; 98.5 | 104/72 (0/28); 33/40 |
| `tidewater --load 40` | 1,636; 98.87; 21.0 (2%) | **1,210**; 99.50; 18.5 (6%) | 1.25 times; 98.5 | 192/116 (0/47); 65/52 |
| `swarm`, orders a second | 3,467; 100; 21.9 (5%) | **3,889**; 100; 24.1 (1%) | 1.25 times; 99.3 | 5/171 (0/160); 1/193, **undecided** |

All the runs used the real disk, except `town`, `field`, `quick`, `swarm`, `rolling` and those with a `sync` or `stall` condition, which were in memory. Every run exited with 0, except today's `swarm`, which exited with 3: its nodes refused orders for want of CPU time, and the audit could judge no order's fairness. 0.6.0 has no such status.
On both commits, every key order of `crowded` was fulfilled, those of `storm` went on, no qubit leaked, and every `hopeless` order got a counter-offer.

## The full machine again

The host withheld more from most of today's overloaded runs, so we repeated three of them, and plain `tidewater`, with 428c12b4 on another machine. That host withheld even more.

- `tidewater --load 10` went from 1,675 (15% withheld) to 849 (21%), with 81 failures against 46 stated.
- `tidewater --load 40` went from 936 (21%) to 442 (27%), with 49 against 25.
- `exchange --load 3` went from 1,509 (25%) to 1,359 (23%), with 30 against 16.
- `tidewater` had a quiet host. It went from 3.17 to 3.46 cores, of which the recorders took 0.08 and 0.13, and from 4,921 to 5,197 MB.

Today's code is behind in all seven pairs of overloaded `tidewater` and `exchange`, including the two in which it lost less CPU time. It keeps more of what it admits in six of them. We did not trace the cause, and have no pair from a quiet host, so the size of the loss is uncertain.
In four of the seven, failures are still 1.6 to 1.9 times those stated. The pooled test passed them, as it allows 1.25 times and asks for a significance of one in a million.

## Bills under load

`python -m benchmarks.bills SCENARIO DIR --refill` ran five minutes of `exchange --load 2` at 428c12b4, on seed 97214. We had no time for ten.
Both stores had the whole bill 3.6 s after the end, and every figure agreed with the clients' record of 223,558 orders. Emptied stores caught up in 37 s, or at 5,981 orders a second.

**This does not show that the stores keep up with that load.** The host withheld a quarter of the CPU time, and only 745 of the 4,000 orders a second were billed, as the nodes refused the rest. The refill was 8 times as fast as the billed orders came, but only 1.5 times as fast as the offered ones, where the aim is 3.
Of the orders, 3,304 failed and 537 had no answer. That command runs no audit.
