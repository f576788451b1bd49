# One application's fresh sets kept disconnecting another, of 0.3.0

**Found by.** an independent test of upgrades

**How it showed.** An application with the library of 0.3.0 polled `open_orders()`, while another ordered fresh sets from it, which it refused. It lost its connection dozens of times in 10 s, and a third application's orders failed.

**Cause.** The list had the orders' terms, and 0.3.0 drops a connection at a term that it does not know. Only `incoming` was guarded, and only clients of 0.1.0 had their lines translated.

**Fix.** A list leaves out a timed order that the receiver's application has not accepted, and a look-up gives no terms for it.

**What failed.** The first fix (dee38e99) translated every line to a client whose `hello` had no `clock`. That [gave wrong answers](json-client-is-told-cancelled-for-unmatched.md) to JSON clients of 0.4.0.

**Test.** `test_a_receiver_hears_of_timed_terms_only_if_it_has_accepted_them` in tests/node/test_small_print.py.
