# The fixes to NetQASM broke applications that had run

An independent test of those fixes found five bugs that 0.4.0 did not have.

| What happened | Cause | Fix |
|---|---|---|
| A callback's blocking flush ran ahead of posted subroutines, and measured the wrong bit. | The connection's thread could not wait for itself, and so did not wait at all. | It runs what is posted first. |
| A role that posted a subroutine and returned counted as ended, so its partner failed. | Only closing a connection waited. | A role ends once its posted subroutines have. |
| With `max_qubits=100` no pair could be made early, and an application of one pair hung. | The runner took that number for what the role needs. | A number that fills the whole processor leaves half of it to early pairs. |
| Sockets that were not named after roles failed. | The check for an ended role demanded one. | Such a wait ends only once all other roles have. |
| An `enum.Flag` in a result recursed for ever. | It is a collection that contains itself. | It becomes its text, as before. |

**Tests.** `test_a_callbacks_flush_follows_what_was_posted_before_it` and `test_a_careless_application_runs_too` in tests/netqasm/test_sdk.py.
