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
