# An asyncio program's last verdict was lost at its end

**Found by.** Ending real programs in many ways just after their outcomes.

**How it showed.** A program got `fulfilled`, and returned from `asyncio.run` without releasing its qubits or closing its client. Its node
never heard the acknowledgement or the verdict, and so could only void the pairs in doubt and say `unconfirmed`.

**Cause.** After a hold of up to 20 ms, those two lines wait for the release. `asyncio.run` cancels the connection's task, which closed the socket with the lines unsent.
A blocking client was safe, as it closes itself at exit.

**Fix.** The task writes the waiting lines when it is cancelled.

**Test.** tests/client/test_writing.py.
