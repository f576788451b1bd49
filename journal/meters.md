# One meter for each application

**The problem.** A limit was counted in four places: a meter in each epoch's calendar, one in each window, a window's `spent` claims, and the calendar's claims.
Whatever ended took its count with it, so [a tenth could get 83%](bugs/limit-loses-count.md).

**The design.** `policy/meters.py` has one meter for each application, beside the calendar and not in it. An order is charged at its admission and settled at its end, by its name,
so losing its place or meeting a new epoch changes nothing. Only ended orders are saved. A new process charges the open ones again, so an order that dies in an outage costs nothing.

The options were compared on paper, against the cases that each must get right. Only the last was built.

| Option | Why not |
|---|---|
| One leaky bucket for all of an application's orders | A flood beside its own window then keeps the window's orders out. A key window's backlog of 4 s blocks the sensing window beside it. |
| Move a window's backlog to the general debt when it closes | The next window takes the whole share, so that debt is never paid, and never in the way. |
| A private link with earliest deadline first | A long order's slack lets short ones have the whole share for hours, while the real link serves the long one too. |
| Turn every head start into debt | An order for a third of the share, done early on an idle link, would lock its application out for over twice as long as it ran. |
| Serve a limited order no faster than its share | It would idle the link, and every chance assumes that a queued order runs at full speed. |
| Loans, backlogs and a debt, paid from one share | Chosen. A closed window's backlog counts in the open ones. A head start stays a loan, and is a debt only if others wanted the link. |

**What remains.** A limit bounds the time that is promised by each deadline, and not the speed. On an idle link, a flood with deadlines of 50 s and a tenth has 24% of the first 20 s, and a tenth after that.
Beside a rival, one stored order for 5% of ten minutes has 70 to 86% of the link for half a minute, and pays afterwards. Pacing it needs a queue whose forecasts allow for pauses, which was not tried.

**Wrong guesses.** Each closed window's backlog first went on paying at its own rate. A test on real processes reserved a window for each small order, so dozens paid at once, and it got 76%. The plots had only orders that filled their windows.
The plots first flagged windows that were reserved before their limit. Limits evict nothing, so the check was wrong.
A backlog first paid at a rate that was fixed when it was charged, beside loans that had the same part. Short and long orders in turn then got 15% for a tenth.
A time to retry was 3 ms too early after 200 s. That was no drift, as a factor would mend, but the idle lead's cautious reading of the link's clock.
