# `sync` confirmed a `resume` that was then dropped

**Found by** an independent test of the fix for late take-overs.

**How it showed.** A client sent a take-over with its cursor, `let_go` and `sync`, and got a plain `ok`. The next reader got the acknowledged outcomes again.

**Cause.** That fix parks a take-over until a `pong`. `sync` saved only the parked requests that outlast their client, and a take-over does not.

**Fix.** `sync` and `let_go` save a parked take-over's cursor as they would a parked `ack`. If that cannot be done, `sync` names the link in `behind`.
Turning the take-over into an `ack` was rejected, as an `ack` lacks what shows that the disk has another past than the client.

**Test.** `test_a_sync_saves_the_cursor_of_a_waiting_take_over_or_says_so` in `tests/virtual/test_delayed_requests.py`.
