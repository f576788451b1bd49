# A repeat that was closed said `cancelled`, and its order was fulfilled

**Found by.** An independent test of the client's fixes, on real processes.

**How it showed.** A client closed while its repeat of an ID waited at the node. It got `Unanswered` with the reason `cancelled`, and the first client's order was fulfilled.

**Ruled out.** `Unanswered` is no outcome. It says that this request is void, and that an earlier order of the ID may end in any way. The closing client's verdict names its own submission, and so spares that order. The manual now says that the reason is the request's. No code changed.

**Test.** `test_closing_withdraws_an_unanswered_repeat_and_spares_the_earlier_order` in tests/client/test_sure_outcomes.py.
