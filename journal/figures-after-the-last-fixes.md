# The figures after the last fixes

**No audit found a violation, and nothing crashed.** At `tidewater --load 10` on a real disk, the fixes leave 0.98 of the goodput, which is within the spread, and take 4% more memory.
Two figures are worse than before them: the `stream` orders of `bright`, and probably `tidewater --load 40`. Several older misses remain.

"Now" is 0bc1ca37, and "before" is a0ef601e, the end of [the speed work](figures-after-the-speed-work.md). The runs are those of `benchmarks.targets`, at its lengths and with its audits, on three virtual machines of 32 cores (AMD EPYC, ext4).
Each ran once on seed 9317, unless the table names others. Where it missed a floor, or its goodput at the limit was 8% off the last record, a0ef601e ran straight after it on the same seed and machine.
In brackets are the CPU seconds that the host withheld, if more than 3. **Bold** misses its target. 0.6.0 did not run, so the targets that are ratios to it were not measured again; nothing here suggests that they are now met.

## `tidewater --load 10` on a real disk

The two commits took turns on seeds 9411, 9412 and 9413. All six audits were clean.

| | Orders a second | Kept, % (target 99.3) | Failed/stated | Cores | MB |
|---|---|---|---|---|---|
| Before | 2,457; 2,640; 2,774 | **99.09; 99.06; 99.09** | 180/192; 200/254; 204/222 | 20.6; 21.5; 21.5 | 5,840; 5,935; 5,950 |
| Now | 2,419; 2,704; 2,595 | **98.88; 99.04; 98.99** | 220/210; 210/266; 211/262 | 20.9; 21.5; 21.4 | 6,131; 6,140; 6,184 |

## The other runs at the limit

| Run | Now, orders a second | Kept, % | Failed/stated | Before, and % kept | Target |
|---|---|---|---|---|---|
| `tidewater --load 10`, in memory | 3,102 | 99.32 | 170/289 | | 99.3 kept |
| `tidewater --load 20` | 3,112 | 99.63 | 93/195 | | 98.5 kept |
| `tidewater --load 40` | 2,472, or **0.79** of load 20 | 99.67 | 66/127 | 2,893; 99.82 | 0.9 of load 20; 98.5 kept |
| The same, seed 9318, on another machine | 2,375 (6) | 99.62 | 73/123 | 1,568 (32); 99.35 | |
| `swarm` | 4,545 | 99.98 | 7/49 | | 99.3 kept |
| `quick --load 4` | 2,656 (13), or **55%** | 99.25 | 160/417 | 3,010 (6), or **63%**; 99.06 | 90% |
| `quick --load 8` | 1,969 (19), or **0.74** of load 4 | 98.68 | 210/560 | 1,581 (30); 98.83 | 0.9 of load 4 |
| `exchange --load 3` | 3,123 (21) | 99.80 | 51/81 | 3,100 (22); 99.78 | 99.5 kept |

**Load 40 has probably lost a tenth or more.** The one quiet pair gives 0.85, and both of today's runs are below the 2,773 to 2,871 of the last record. The second pair says nothing, as the host starved the older commit, whose failures were then 1.3 times those stated. We did not trace the cause.
The runs of `quick` follow the withheld time, and do not compare the commits.

## Every other run

| Run, and its figure | Now | Kept, % | Failed/stated | Before | Floor or target |
|---|---|---|---|---|---|
| `overload`, share of capacity | 0.9602 | 98.70 | 117/141 | | 0.96; 98.5 |
| `overload --load 2` | 0.985 | 98.35 | 153/225 | | 0.98; 97.5 |
| `overload`, `sync8+delay2.5+loss5` | **0.9282** | **98.44** | 91/106 | **0.9297**; 98.55 | 0.93; 98.5 |
| `overload`, `stall200` | 0.962 | 98.67 | 80/94 | | 0.95 |
| `overload`, `sync40` | 0.959 | 98.61 | 84/95 | | 0.9; 98 |
| `rough` | 0.950 | 98.53 | 53/60 | | 0.945; 98.5 |
| `uneven` | 0.935 | 98.62 | 152/169 | | 0.93; 98.5 |
| `crowded`, and % of modest and key orders | 0.802, 97.9, 100 | 99.71 | 22/40 | | 0.79, 95, 100; 98.5 |
| `crowded`, `sync40`, % of modest orders | 93.8 | 99.66 | 17/28 | | 90 |
| `fleeting`, % of orders | 91.4 | 98.57 | 46/58 | | 89; 98 |
| `fleeting`, `delay1`, virtual | 85.4 | 99.10 | 27/63 | 85.5 | 85; 98 |
| `fleeting`, `delay2.5`, virtual | **34.0** | 98.83 | 14/36 | **34.0** | 35; 98 |
| `pulse`, % of `array` and `sense` | **98.67, 98.89** | 99.37 | 9/11 | 99.78, 99.44 | 99; 99 |
| The same, seed 9318 | 99.56, 99.02 | 99.72 | 4/7 | 99.44, 99.22 | the same |
| `bright`, % of `sense`, `block`, `stream` and `rekey` | **98.2, 98.1, 86.3, 97.1** | 99.97 | 3/20 | **98.0, 98.1**, 100, **97.1** | 99; 99.5 |
| The same, seed 9318 | 99.1, 99.7, **96.1**, 100 | 99.98 | 2/15 | **97.5, 98.6**, 100, 100 | the same |
| `tunable`, sets a second, % of `weak` | 69.9, 97.5 | 99.71 | 15/81 | | 68, 85; 98.5 |
| `town`, % of the worst kind, `prompt`'s p50 and p99 in ms | 100, **6.0, 11.4** | 100 | 0/48 | | 99.9; 0.6.0's last 5.74 and 10.7 |
| `field`, % of the worst kind, `prompt`'s p99 in ms | 99.93, 14.1 | 99.99 | 2/49 | | 99.9, 20 |
| `quick`, % of orders of 9, 12, 17 and 25 ms | 96.4, 99.79, 99.98, 100 | 99.72 | 131/252 | | 95, 99, 99.9, 99.9; 99.5 |
| `rolling`, % of orders, seconds after a kill and a lost host | 97.99, 0.030, **1.21** | 99.94 | 11/36 | 97.90, 0.035, **1.22** | 97.8, 0.1, 1.2; 99.5 |
| `storm`, slowest recovery in ms, untouched links, qubits left held | 0, 1.000, 0 | 99.74 | 15/29 | | 300, 0.95, 0 |
| `tidewater-serial`, % of stored orders, and of counter-offers | 99.56, 100 | 99.99 | 1/21 | | 99, 100; 99.5 |
| `tidewater`, % of stored orders, cores, MB | 97.26, **3.72, 5,189** | 99.53 | 18/20 | 97.47, **3.52**, 5,010 (7); **99.48** | 97; 0.8 of 0.6.0's last 3.36; its 5,034; 99.5 |
| `exchange`, % of stored orders | 99.96 | 99.98 | 4/29 | | 98; 99.5 |

**`bright` now turns `stream` orders away.** On both seeds and a quiet host, a0ef601e fulfilled them all. Nearly all admitted orders are kept, so the missing ones were not failures. We did not look at their reasons.

## Bills under load

`python -m benchmarks.bills` ran 200 s of `exchange --load 2` on a real disk, on seed 9321, with 98 s withheld. **We had no time for ten minutes, or for `--refill`.**
It billed 717,059 orders, or 3,585 a second, for 1.54 cores of both recorders. Both bills were whole 9.7 s after the end, and every figure agreed with the clients' record.
Of the orders, 1,832 failed, 82,731 were refused and 140 had no answer. That command runs no audit.
