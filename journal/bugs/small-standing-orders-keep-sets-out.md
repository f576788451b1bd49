# Small standing orders kept a modest application's sets out

**Found by.** Playing the independent check's load on its first link in virtual time, with and without the flood.

**How it showed.** Check 5.5 broke in runs with `--heirs`, and blamed the flood. These are the parts of the modest application's orders that were fulfilled, in 12 runs of 60 s each.

| Beside it | Hand-over, ms | With no flood | With the flood |
|---|---|---|---|
| Nothing else | 1 | 94% | 91% |
| | 3 | 88% | 83% |
| The check's other applications | 1 | 88% | 87% |
| | 3 | 77% | 71% |
| Those and the heirs | 1 | **49%** | **46%** |
| | 3 | **43%** | **37%** |

So the flood cost it 1 to 7 points, and the heirs' standing orders cost it nearly 40. They ask for only one or two pairs in each 100 ms.

**Cause.** Each turn spoils the set that is being gathered, so a sensing order misses its confidence between the turns. It may then go before the turns, if the standing order can afford that.
That cost was worked out for an unlucky set that starts just as a turn does, and came to a whole period. The true cost averages under a tenth of one. And the standing order had been promised
0.99 of its periods where it asked for 0.95, so it could afford almost nothing.

**Fix.** The cost is now a mean over the set's times, for the turns that are really coming. A standing order that is admitted beside other flows' brief sets is promised up to 0.04 less.

| Beside only standing orders of two pairs in 100 ms | Before | The new cost | And the lower promise |
|---|---|---|---|
| 30 periods, every 4 s | 27% | 64% | 85% |
| 300 periods | 45% | 71% | 93% |
| 5 periods, every second | 58% | 63% | 70% |

The standing orders still got at least 99% of their periods in all. Beside the heirs and the flood, the modest application now gets 78% where it got 46%.

**Test.** tests/virtual/test_room_for_others.py.

## The check was wrong too

It held the flood to blame for every refusal, though its bar of 85% is out of reach in that crowd with no flood at all. It now leaves out a refusal for `queue` or `qubits`
if other orders had the link or its qubits while the order waited, and none of the flood's did. Every other refusal and every failure counts as before, against the same bar.
The new drill `rival-flood` sets the same flood on the modest application with no crowd, and leaves nothing out.

We did not compare spells with the flood on and off. A run has about 60 calm orders, which could show only a nearly complete lock-out at p < 1e-6.

We planted a fault that counts every flow as modest, and ran real processes.

| | As shipped | With the planted fault |
|---|---|---|
| `rival-flood`: modest orders that were fulfilled | 67 of 75, which passes | 20 of 75, which breaks |
| Five runs of 29 s with no faults, on 8 to 10 free cores: failures among the orders that count | 2 to 20%, with heirs; none breaks | 31 to 57%, without heirs; two break |

By its counts, the earlier check would have broken in all five of those short runs with the fault. So the new one needs a run of the usual 120 s to be sure of it, and the drill is the sharper test.
A sixth run, from which the host withheld CPU time, passed as shipped and broke with the fault.
