# A removed link's orders were `unknown`

**Found by.** Model-run testing of the operator's tools.

**How it showed.** A fulfilled order could not be looked up, its ID made a second order, and the receiver of an open one
got `unconfirmed`.

**Cause.** Every answer went through a live link.

**Fix.** [Its book stays](removed-order-comes-back.md), and answers look-ups, repeats and resumptions, with the
outcomes that are yet to be saved. Open orders fail as `no_such_link`.

**Cost.** Outcomes whose commit is not known to have reached the other end are reported lost. A client must `resume` to
get the rest: `accept` does not offer them.

**Test.** `test_orders_answer_after_their_link_is_removed` and `test_unsaved_outcomes_outlast_their_link` in
tests/virtual/test_removed_links.py.
