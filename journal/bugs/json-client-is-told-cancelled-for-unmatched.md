# A JSON client was told `cancelled` for its own unmatched leg

**Found by.** an independent test of the fixes to the network's files

**How it showed.** A client that followed 0.4.0's manual was told `unmatched`, and after reconnecting `cancelled`. On a hub the answer also differed from link to link.

**Cause.** The [fix for clients of 0.3.0](new-terms-disconnect-old-application.md) guessed a client's release from an optional field of its `hello`, and each worker of a hub revised that guess alone.

**Fix.** That dialect is gone. A node keeps from a receiver only the timed orders that its application has not accepted. The order's record says which those are, so no connection has any state for it.

**What no fix can do.** One application may run a process of 0.3.0 beside a newer one that uses timed orders. The old process says the same as a JSON client of 0.4.0 that has reconnected, and that client must be told the true terms. So all processes of an application need the upgrade before it uses timed orders, as with 0.4.0.

**Test.** `test_a_receiver_hears_of_timed_terms_only_if_it_has_accepted_them` in tests/node/test_small_print.py.
