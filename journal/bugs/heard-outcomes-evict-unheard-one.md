# Outcomes that had been heard crowded out one that had not

**Found by.** Model-run testing of the fixes to outcomes.

**How it showed.** A receiver that was cut off got `unconfirmed: forgotten`, after its application's other clients had
received 1,300 orders.

**Cause.** All of an application's clients shared one bound, and the earliest went first. Connected ones were asked too
seldom to free their part.

**Fix.** Clients that are away have a bound of their own. The others are asked once they have 64 between them.

**Cost.** Up to twice as many records.

**Test.** `test_outcomes_that_other_clients_have_heard_do_not_crowd_out_an_unheard_one` in tests/virtual/test_last_words.py.
