# Cancelling all tasks cut an `AsyncClient` off for good

**Found by.** Model-run testing of the clients.

**How it showed.** After the usual shutdown, `close` returned and the key order ran on. A call that was waiting in
`receive` never got another order.

**Cause.** The client's dialler is a task too, and nothing started it again.

**Fix.** It starts again after 100 ms, or at once for `close`, which now also waits for releases that it has yet to
send.

**Cost.** With its node down, closing a client that holds qubits takes its full second.

**Test.** `test_a_client_outlives_the_cancelling_of_every_task` and the one whose name ends `with_no_call_to_prompt_it`,
in tests/client/test_lifetime.py.

**What else was tried.** Starting it from the next call missed a call that was already waiting. Starting it at once
would leave a task behind when `asyncio.run` ends.
