# Lending the reserve

**The problem.** Bookings, standing orders and queued orders each had their own idea of the reserve, and each let a new flow
take three quarters of what was left, for as long as it liked. Four flows left a newcomer 0.4% of a link for an hour.

**Three things cannot all hold.**

- A. Long orders together leave a quarter of the link.
- B. A modest long key order gets in beside one application that has booked the link for hours.
- C. One order may book up to three quarters of the link for hours.

Let one order book 74% (C), and a second flow 18% (B). A third then finds 8%, and nothing can be evicted.

| Option, each built | Result |
|---|---|
| Drop B: no booking uses the reserve | Beside one order of 74%, none of ten modest key orders got in, and the audit reported `share_denied`. |
| Drop C: a flow books at most 56% | 47 of 945 tests failed, among them the sensing loop of the standing orders' tests. |
| Drop C only for measured and stored orders that last over 30 s | A and B hold. But lone key orders of 62 to 74% that 0.4.0 admits are refused, which three tests of faults place. |
| Keep B and C, and give up A only beside one order of over 56% | Chosen for 0.5.0. See the end. |

**The rule** is in policy/reserve.py, and the admission of all three kinds ends in it. It adds up the link time that promises take
beyond three quarters, and allows 7.5 s of that: the whole reserve for 30 s, or a thousandth of the link for two hours.
A limit on time has no cliff at some deadline, and a flood of short bookings cannot keep a long one out, as it could under a limit on parts.
One flow's orders stop at 56% in the same way, so that a second flow's long orders need no reserve.

**What is left.** Beside one order of the part p above 56%, other flows' long orders may still take 19%, so a newcomer finds 81% less p.
That is at least 6%. Dropping C for lasting orders would end this, and is the choice to make in a release that may break programs.
Orders for under a quarter of a second of link time are not checked, though they count against others.
Whether admitted orders keep their confidence is still worked out by `Queue.passing` for a queued order, and by `squeezing` for the others. Both use `added_risk`.

**Cost.** One application's several long orders get 56% of a link, where they got 75%. Once two flows have booked all that they can, a third's long order is refused, and is offered a part that ends within 30 s.
A measured order takes about 100 bytecodes more, of 61,000.

**Since then.** Refusing that third flow broke promise 5, so [small flows may keep a quarter of the reserve](bugs/two-bookings-shut-out-a-third-application.md).

## The quarter again

Those two concessions left a newcomer as little as 4%, where the promise is a quarter. So 0.6.0 takes the third option: a flow's measured and stored orders stop at 56% beyond the loan, even if there is only one.
Small flows no longer keep any of the reserve. Large flows leave them 3% outside it, which with the reserve makes 28%.

| Beside | A second flow's lasting orders | A third's | What stays free |
|---|---|---|---|
| 75%, in 0.5.0 | 19% | up to 1.5% | under 5% |
| 56%, now | 16% | 2% | 25% |

- **Cost.** A lone key order of 57 to 75% for minutes or more is refused, and is offered a later deadline. 50,000 pairs on a link of 10 a second need 2.5 hours where 1.9 did. Twelve tests had placed such orders, and now place smaller ones.
- **A standing order may still take 75%.** Others' lasting orders then get nothing but the loan. The quarter holds.
- **An order that renews long holds counts as a standing one.** Its planned time is mostly spent waiting for qubits, so the first version refused 700 pairs in 90 s on an idle link.
- **The same rule for qubits was built and dropped.** It capped one flow's holds of over 30 s at 12 of 20 qubits, and failed 20 test cases that hold 15. A hold ends within a minute, so what newcomers take of those qubits is a loan anyway.
