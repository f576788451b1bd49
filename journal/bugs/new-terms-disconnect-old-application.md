# One application's fresh sets kept disconnecting another, of 0.3.0

**Found by.** an independent test of upgrades

**How it showed.** An application with the library of 0.3.0 polled `open_orders()`, while another ordered fresh sets from it, which it refused. It lost its connection dozens of times in 10 s, and a third application's orders failed.

**Cause.** The list had the orders' terms, and 0.3.0 drops a connection at a term that it does not know. Only `incoming` was guarded, and only clients of 0.1.0 had their lines translated.

**Fix.** upgrade/dialects.py now knows three dialects. A client whose `hello` has no `clock` hears no term or reason of 0.4.0 in any status, list or outcome, until it uses one itself. The libraries since 0.4.0 always send `clock`.

**Cost.** A JSON client that was written for 0.4.0 may say just the same `hello` as the library of 0.3.0. Its look-ups then lack those terms too, until it sends `"clock":""`.

**Test.** `test_a_list_of_orders_has_no_term_that_its_client_may_not_know` in tests/node/test_small_print.py.
