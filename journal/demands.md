# One form of demand, charged once

**The problem.** Windows held for the short sets that they were tested with. Fourteen tests on real processes broke them with plain use, and each pointed to another rule that had its own case for windows, or lacked one.
The figures below are from the virtual cluster, on a link of 200 pairs a second and 20 qubits, with a window of 40% and 8 qubits.

## The rule

`policy/demands.py` turns a queued order, a booking, a standing order, a hold or an order that is yet to be judged into one `Demand`. The calendar knows nothing else of them.

- **Charged once.** A window covers its orders' time until its end, and their qubits up to its own number. The rest of the link is charged for the window and for whatever is left over: a hold that outlasts it, periods after its end, or the orders of a window that was cancelled. Only that remainder is judged against the reserve and the limits.
- **A small link.** An order fits if the window's earlier orders leave it the time and the qubits. Queued orders may go at any pace there, so the test is that of earliest deadline first.
- **Everybody spares.** A queued order spares time, as before. A standing order spares the periods that it would miss if the windows took all their time, or held all their qubits. A window's order of any kind pays out of that first.
- **Places.** Windows' orders have a second set of places, of which each window is sure of its part. A least number for each window was not built, as 4,096 windows could then fill the queue with orders that every forecast walks.

## What was tried

| Question | Options | Choice |
|---|---|---|
| An order's deadline is past its window's end. | Shorten its deadline: an unlucky order would fail early. Charge the tail to the rest: it is refused if another window follows. | It is *due* at the window's end, and keeps its deadline. A booking that falls behind moves its line's end back. |
| How is such a queued order kept from being pushed into the next window? | Let it spare the whole tail. Spared time shrinks with the time left, so a flood pushed it there all the same. | Orders that pass it must leave it time before it is due. |
| A window's key order ends before a stranger's queued order does. | Count it as claimed for all that time, as before: the window is then unprotected. Do not count it: the stranger pays twice. | The stranger spares the mean. When a window's order ends, queued orders spare more again, but only what they have to spare. |
| The guide's groups were refused beside an unused window. | Let brief holds take all qubits that windows leave. A set of 8 then has just 8 emitters, and takes 272 ms where it took 88. | A leg's wait of up to 100 ms is no hold, and an order's qubits count in the window that it names even if its time does not fit. |
| Are a window's claims added up flat? | That refused a ten-minute order beside a queued one with an hour to spare, in 1 of 1,000 plots. | Earliest deadline first. |
| The sums of 4,096 windows | Merge the orders into them for each question, which is about 2 ms for each of 30 questions in a refusal. | Walk the orders, and scan the windows' sums between them without a loop in Python. |

**Wrong guesses.** The first version let a window cover only its own part of its orders' time, as with qubits. That charges the rest for queued orders that merely take turns.
And `policy/` grew by about 500 lines, where it was meant to shrink. The cases that went were a line or two each, and most of the bugs were cases that had never been written.

**The circle** of imports had two edges. A window held its own account of shares, which admission now keeps, and `starts.py` named the queue's type, where it now states what it needs of one. A contract of import-linter keeps it so.

## What a window still cannot promise

- A standing order's turn or a large set that is under way cannot be undone. So a window's tight order can find one in its way, as its first can find two short orders. The other choice is to refuse all of those beside every unused window, and the contract wants that time used.
- On a dim link or a full CPU, a window keeps its part and not its rate. Keeping the rate would take time that admitted orders were promised. If a link stays too dim, the window ends with a reason.

## Why a lasting newcomer gets so little

The promise is that long bookings leave a quarter of the link, against all orders that came first. A lasting newcomer is itself a long booking that came before the next newcomer, and nothing is evicted. So all lasting orders together stay within 75%, whoever they are.
Let the first flow have 56% and the second 16%, all for the same hour. If a third could have 12% for that hour, a fourth would find 16% where it is promised 25. No rule of pace helps, since all three need their share of the same hour.

So the only choice is how to divide those 75%, and what one flow gains the next loses.

| First | Second | Third | Later ones |
|---|---|---|---|
| 56% | 18.5%, as one expected failure asks | 0.4% | 0.1% |
| 56% (chosen) | 16% | 2% | 1% |
| 56% | 9.5% | 4.7% | 4.7% |

The same holds beside a standing order of 66%, and for qubits. The bound of 75% is a [limit](../docs/limits.md#chances-and-shares). Its division is a choice, and so stays a known issue.
A newcomer whose deadline is far nearer than the others' could get more, if those fell behind and caught up later. That needs a second pace in each reservation, and was not built.

**A group's chance** counts a quarter of its unbooked rounds for the same reason. Nothing is promised to those but the reserve, and [a flood leaves them 30%](waiting.md), so a higher chance would be false as soon as one came.
