# Planning from the virtual cluster

`entlink plan` replays orders on a virtual cluster, at about 3 ms of CPU an order. The policy's formulas give one
order's chance in a given queue, and not how often that queue arises, so using them alone would have needed a second
model. [The last section](#against-real-runs) compares the result with real runs.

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

## Against real runs

The percentage of orders fulfilled, on one link with its orders at random times. The real figures are from three runs
of `entlink bench`, with all processes on one core of a busy virtual machine. Every hold is 5 ms. The last column takes its delays from each of
those runs in turn.

| Link and traffic | Real | `plan` | `--virtual` | `--virtual --ideal` | `plan --delays` |
|---|---|---|---|---|---|
| The manual's example, for 60 s | 90.8, 85.4, 88.3 | 89.4 | 89.5 | 94.7 | 88.2, 85.9, 86.5 |
| The same with 24 qubits | 99.4, 99.1, 99.1 | 99.4 | 99.1 | 99.6 | 99.4, 99.5, 99.2 |
| 4 qubits, 4,000 pairs a second; 200 orders a second for 4 together within 20 ms, for 12 s | 22, 26, 27 | 43 | 44 | 56 | 38, 30, 33 |
| 8 qubits, 1,600 pairs a second that last 3 ms; 60 orders a second for 2 together within 30 ms, for 25 s | 1, 3, 1 | 0 | 0 | 100 | none, 0, none |

In the last two rows, the real links refused most orders for being slow. Two of those runs fulfilled too few to give any delays.
