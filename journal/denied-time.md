# Charging timed sets for the time that they deny

Named starts and groups shut modest applications out of idle links in five ways. The limit that
groups had now applies to every set with a start (policy/denial.py).

- A flow is blamed only if the refused order would get in without its sets. The old rule blamed any
  group that was in the queue, which would limit harmless named starts on every busy link.
- A set is charged from one gap before its start, not from its submission. Otherwise one pair a
  second, named 0.5 s ahead, would be over the limit.
- The first attempt judged the refused order again as it was. It had spent its time waiting for the
  rounds, so nobody was blamed, and sensing orders beside a flood of groups fell from 258 to 139.
  The link now judges a new order with the same terms.

Queued orders still have their own check (`Queue.passing`). It shares its formulas with `squeezing`.

These are means of 12 virtual seeds, on links of 200 pairs a second.

| Share admitted or fulfilled | Before | After |
|---|---|---|
| Standing orders beside a flood of groups | 0.013 | 0.844 |
| Sensing beside groups that hoard | 0.002 | 1.000 |
| Keys, and standing orders, beside patient named starts | 0 | 1.000 |
| Sensing beside ten urgent named starts a second | 0.239 | 0.836 |
| Named starts on an idle link | 0.998 | 0.998 |
| Groups of 3 × 8 in 200 ms on idle links | 0.767 | 0.767 |
| Three named sets of 8 a second; sensing beside them | 0.996; 0.885 | 0.969; 0.890 |
| Two applications with two named sets a second each | 0.994; 0.966 | 0.991; 0.966 |
| One named set a second beside sensing and a flood | 0.995 | 0.995 |
| Counts of sensing orders; groups, in a flood of 2 × 8 | 258; 21.3 | 258; 21.3 |

On real processes, `python -m benchmarks.targets` ran three seeds of 15 s on three cores of a busy
machine. That is too few cores for these scenarios, so the figures are low and noisy. None has a named start.

| Scenario | Before | After |
|---|---|---|
| `overload`, share of capacity | 0.908 (0.849 to 0.930) | 0.804 (0.775 to 0.898), beside tests on the same cores |
| `crowded`, modest orders | 0.969 (0.958 to 0.979) | 0.959 (0.940 to 0.966) |
| `fleeting`, stored orders | 0.446 (0.274 to 0.454), with overstated chances in two runs | 0.515 (0.473 to 0.535) |

On the virtual cluster, 10 s of each of these three scenarios gave identical results before and after.

## Limiting only as far as needed

An independent test then found that the limit cost modest applications half of their named starts.

- The first fix bounded the gap and the limit's length. That only moved the harm: orders of 60 pairs
  beside three named sets a second fell from 0.675 to 0.189. The refusals themselves were needless.
  The link serves a divisible order while timed sets sleep, so it now forecasts it so (`best_gap`).
- A limit that grew only with each new refusal made its victim pay for every step, and failed a test of
  floods of groups. Any order of the refused flow now renews the limit, until 30 s after the refusal.
- A divisible order still claimed a gap that it did not need. On real processes, three of its
  refusals cost 217 of 299 named sets. It now claims none.

These are means of 12 virtual seeds. Each cell has the named sets, and then the other orders.

| Named sets beside | Before | After |
|---|---|---|
| A flood of keys | 0.694; 0.129 | 0.949; 0.126 |
| A flood of short measured orders | 0.505; 0.167 | 0.907; 0.176 |
| One order of 150 pairs | 0.588; 0.333 | 0.982; 1.000 |
| Such an order every 5 s | 0.454; 0.700 | 0.936; 1.000 |
| Orders of 60 pairs, with three sets a second | 0.352; 0.675 | 0.985; 1.000 |
| Orders of 20 pairs, with ten sets a second | 0.373; 0.668 | 1.000; 1.000 |
| One sensing order, with ten sets a second | 0.565; 0.250 | 0.974; 0.250 |
| A standing order for 40% of the link | 0.003 | 0.893 |
| That, and a third application's tight sets | 0.003; 0.990 | 0.836; 0.903 |
| That, and a third application's orders of 30 pairs | 0.003; 0.853 | 0.684; 0.614 |
| Standing orders that name a start 300 ms ahead | 0.460; 0.781 | 0.963; 0.427 |
| A flood of short standing orders | 0.088; 0.418 | 0.188; 0.391 |

The last four rows show the cost. Such a standing order gets in only if no booked set meets its first
turns, so one of the two must lose; it is now the one that comes later. The standing order for 40%
was promised 0.966 of its periods. It got 0.997, and 0.973 beside a flood of fresh named sets.
No share in the first table moved by more than 0.01.
