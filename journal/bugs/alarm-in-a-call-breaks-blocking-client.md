# An alarm's error broke the blocking client

**Found by.** An independent test of the clients.

**How it showed.** After a signal's handler had raised `TimeoutError` inside a call, the client's thread spun for ever.

**Cause.** The client recovered only after `KeyboardInterrupt` and `SystemExit`. A write also took that error for a full socket, and could send its bytes twice.

**Fix.** The client also recovers after an error that has come through a signal's handler. The traceback [shows that](handlers-entlink-error-hangs-client.md). Having one thread own all state was not built, as each delivery would then cross threads after its last reading of the clock.

**What failed.** We first recovered after every error but an `EntlinkError`. An independent test showed that a caller's `TypeError` then broke the connection, and cost other orders their pairs.

**Test.** `test_only_a_handlers_error_costs_the_connection`, `test_the_node_hears_the_outcome_wherever_a_delivery_is_interrupted` and `test_an_alarm_just_after_a_write_is_not_taken_for_a_full_socket`.
