# A hopeless group was called unanswered

**Found by.** An independent test of the core.

**How it showed.** With pairs that last 6 ms on 50 km, `create_group` raised `Unanswered` long before its deadline.

**Cause.** The first round was over before its legs could be answered, and one such leg decided the group's answer.

**Fix.** Quotes that show a group hopeless now decide. Otherwise it is unanswered only if a link has answered none of its legs, or its time is up. A group that lacks only its first rounds is refused for `delay`.

**Test.** `test_a_hopeless_group_is_refused_although_its_first_round_was_too_short_for_an_answer`.
