# Planning from the virtual cluster

`entlink plan` replays orders on a virtual cluster, at about 3 ms of CPU an order. The policy's formulas give one
order's chance in a given queue, and not how often that queue arises, so using them alone would have needed a second
model. [docs/planning.md](../docs/planning.md) compares the result with real runs.

## The delays

`--virtual` used to hand pairs over in 0.35 ms and acknowledge in 1.0 ms, where real processes take 0.8 to 1.4 and about
3.5. It promised 100% on a link whose pairs last 1.5 ms, of which a real run fulfilled one order in 1,455. Its default is now
that of a real run, and the old one is `--ideal`.

The percentage fulfilled, with the delays of the same real run:

| Fit | 4 pairs in 20 ms, twice | 1 pair in 10 ms, twice | Sensing |
|---|---|---|---|
| Real | 68, 63 | 18, 2 | 85 |
| The hand-over's p50 and p99, and the p50 of all answers (first runs only) | 8 | 52 | 84 |
| The hand-over's p50 and p90, and the p25 of acknowledgements (kept) | 62, 60 | 6, 0 | 84 |
| The same, with half the spread in syncs | 73, 74 | 45, 13 | 85 |
| The same again, with shorter syncs | 78, 77 | 52, 43 | 84 |

The median of all answers mixes in refusals, which need no sync, and answers that the policy put off. The p99 is a
handful of pauses. The kept fit makes hand-overs up to a third too long, which was left so: real processes also spend
time on computing that a virtual one does not.

A wrong guess was that a link is best measured on itself. One whose pairs last 3 ms refuses orders in its slow spells, so
those that it fulfils are a biased sample.
