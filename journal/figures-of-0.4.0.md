# Every run behind the figures of 0.4.0

All runs of 0.4.0 are of bbc246f4. Three batches each had a fresh virtual machine of 32 AMD EPYC cores, with Debian's CPython 3.11.2 and folders on its disk.
`benchmarks/targets.py` has the lengths. The seeds were new, and no run was dropped or repeated. No run of 0.4.0 failed its audit.
"Withheld" is the steal time of `/proc/stat` over a whole replay, with its start and its audit, which took 15 to 70 s.

Release 0.3.0 (8817f4e) took turns with it. Time allowed three seeds of 0.3.0 for five scenarios, one seed for nine, and none for four. A number in brackets says which seed that one was.

| Run | Figure | Kept, % | Withheld, s | 0.3.0: figure; kept; withheld |
|---|---|---|---|---|
| **Seeds 84101 to 84103** | | | | |
| `overload` | 0.9588, 0.9627, 0.9654 | 98.61, 98.70, 98.59 | 0, 0, 0 | 0.913, 0.923, 0.934; 98.9, 99.0, 99.0; 1, 0, 0 |
| `tidewater`, % | 98.25, 97.05, 96.57 | 99.68, 99.72, 99.53 | 1, 1, 6 | 95.7, 95.7, 95.0; 99.5, 99.6, 99.6; 1, 1, 2 |
| `tidewater-serial`, % | 99.67, 99.62, 99.57 | 99.99, 99.99, 99.96 | 1, 9, 4 | 99.3, 99.6, 99.5; 99.94, 99.96, 99.96; 3, 0, 1 |
| `tidewater-x10`, a second | 2,675, 1,664, 2,592 | 99.3, 99.6, 99.6 | 2, 33, 4 | 913, 894, 1,089; 99.3, 97.8, 97.9; 16, 23, 1 |
| `tidewater-x20`, a second | 1,468, 1,550, 2,454 | 99.7, 99.8, 99.7 | 49, 32, 1 | (2) 646; 95.5; 25 |
| `exchange`, % | 99.57, 99.33, 99.96 | 99.96, 99.97, 99.96 | 20, 10, 12 | (3) 0.1; 2.8; 0 |
| `pulse`, % | 99.5, 99.9, 99.1 | 99.86, 99.93, 99.56 | 0, 0, 0 | 65.5, 66.7, 67.7; 95.1, 94.2, 91.5; 0, 0, 0 |
| `bright`, % of sensing orders | 99.97, 99.69, 99.94 | 99.96, 99.93, 99.95 | 2, 0, 0 | (3) 78.2; 99.2; 0 |
| **Seeds 84201 to 84203** | | | | |
| `overload-x2` | 0.9858, 0.9852, 0.9855 | 98.2, 98.4, 98.3 | 0, 0, 0 | (3) 0.971; 98.1; 0 |
| `uneven` | 0.9394, 0.9338, 0.9357 | 98.9, 98.8, 98.9 | 0, 0, 0 | (2) 0.863; 99.2; 0 |
| `crowded` | 0.7965, 0.7944, 0.7943 | 99.6, 99.6, 99.6 | 0, 0, 0 | (3) 0.792; 99.6; 0 |
| Its modest orders, % | 97.1, 96.1, 96.7 | | | (3) 94.6 |
| `fleeting`, % | 89.8, 90.1, 89.8 | 99.0, 99.1, 99.1 | 0, 0, 0 | (1) 38.0; 96.5; 0 |
| `rough` | 0.9582, 0.9539, 0.9478 | 98.76, 98.51, 98.61 | 0, 0, 0 | (2) 0.931; 98.6; 0 |
| `tunable`, sets a second | 69.8, 69.8, 69.6 | 99.6, 99.8, 99.7 | 0, 0, 0 | (1) 66.1; 99.8; 0 |
| Its weak orders, % | 88.1, 95.2, 96.4 | | | (1) 89.6 |
| `storm`, ms, with 2, 7 and 5 faults | 5.5, 63.6, 41.5 | | 0, 5, 45, with its calm run | |
| Its untouched links | 0.997, 0.998, 1.011 | | | |
| `exchange-x3`, a second | 3,357, 3,415, 2,131 | 99.9, 99.9, 99.9 | 5, 7, 44 | |
| `tidewater-x40`, a second | 1,337, 1,598, 1,352 | 99.9, 99.8, 99.8 | 22, 18, 26 | |
| The region, a second; its first seed ran in the third batch | 2,698, 2,364, 2,306 | 99.4, 99.3, 99.5 | 4, 3, 5 | |
| **Seeds 84301 to 84303** | | | | |
| `overload` | 0.9645, 0.9622, 0.9355 | 98.71, 98.91, 98.57 | 0, 0, 46 | |
| `overload` of [the baseline](baseline.md), 522fb56, in turn | 0.9101, 0.9187, 0.8673 | 98.8, 99.0, 98.2 | 0, 0, 33 | |
| `jump`, %, on the last two seeds | 52.5, 60.9 | 98.9, 99.8 | 251, 116, with `keys` | |
| `keys`, % of short orders, likewise | 97.5, 100 | 99.4, 100 | | |
| A swap, ms; swaps a second | 1.60, 2.30, 1.91; 2,155, 1,536, 1,685 | | 0, 3, 0 | |

| In turn, on the same seeds | 0.3.0 | 0.4.0 |
|---|---|---|
| `tidewater`, the service's cores | 4.77, 4.28, 4.39 | 3.10, 3.02, 3.13 |
| The applications' cores | 0.95, 0.92, 0.92 | 0.48, 0.49, 0.51 |
| Hand-over p50, ms | 1.06, 0.93, 1.00 | 0.54, 0.51, 0.53 |
| Hand-over p99, ms | 4.80, 3.24, 3.45 | 2.00, 2.01, 2.14 |
| Memory, GB | 4.45, 4.49, 4.44 | 3.67, 3.69, 3.68 |
| Seconds until ready | 5.7, 3.8, 3.9 | 5.4, 4.8, 5.6 |
| `tidewater-serial`, cores | 5.48, 4.75, 4.85 | 3.66, 4.00, 3.74 |
| `tidewater-x10`, hand-over p99, ms | 14.6, 19.5, 16.5 | 8.6, 8.3, 6.8 |

| `pair_cost.py`, µs a pair | 0.4.0 | 0.2.0, on another day | 0.1.0, beside 0.2.0 |
|---|---|---|---|
| 50,000 measured | 5.2, 5.3, 7.2 | | |
| 100 measured | 78, 70, 113 | | |
| 1,000 stored, one by one | 170, 206, 249 | 309 | 490 |
| 8 stored together | 429, 495, 772 | 609 | 656 |
| 1 stored | 3,912, 6,335, 5,993 | 5,037 | 4,539 |

- **One run of 0.3.0 failed its audit.** Its `exchange` had 199 violations, of which the first was `share_denied`.
- **About one withheld core goes with a third fewer orders** on a full machine, at loads 10 and 20 and in `exchange-x3`. The withheld time may fall mostly in the 8 s of load, where it would be several cores.
- **`jump` has had no quiet run with twelve workers.** That the host caused its refusals is inferred.
- **A standing order beside a key order is refused in `benchmarks.policy.standing`**, with a chance of 0.46, where 0.3.0 admits it. The virtual cluster now models longer delays, so the order needs 0.66 of the link, and the key order leaves 0.64. Real processes admitted it.
- **Groups and `benchmarks.lost_hosts` were not measured again.**

## The hub's jump, on a quieter machine

The runs of `jump` above could not rule out a regression. So 255bbd16 ran seeds 71, 72 and 73 on another machine of 32 cores, whose host withheld 2, 4 and 12 CPU-seconds.
Each run fulfilled 99.9% of the orders, kept over 99.9%, and passed the audit.
