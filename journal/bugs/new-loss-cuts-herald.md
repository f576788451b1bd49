# A change of the fidelity loss cut a herald in two

**Found by.** Model-run testing of the link, once, as a lead.

**How it showed.** A stored order that the link could still serve failed as `handover_missed`, with no fault but the
noise. With messages 2 ms slower, 4 of 6 seeds showed it.

**Cause.** The new epoch fenced every grant at once, so one end handed over a pair that the other had not yet heard of.

**Fix.** The lead first withdraws the grants at the station, and asks how far each got. It opens the epoch once both
applications have those pairs, or after 200 ms.

**Cost.** Orders are refused as `link_noisy` for that time, about 90 ms beside a one-by-one order. At first they were told `link_down`. A standing order's
acknowledgement is not waited for, so it can still lose one period.

**Test.** `test_a_change_of_the_loss_cuts_no_herald_in_two` in tests/virtual/test_vouching.py.
