# A node did not log the clients that it dropped

**Found by.** Model-run testing of the monitoring.

**How it showed.** A wrong token, a line that was too long and a flood each closed the connection and left no line in
the log.

**Cause.** `Connection.reject` logged nothing.

**Fix.** It logs the application, the code and the reason. It never quotes the client, whose line may hold a secret.

**Cost.** None.

**Test.** tests/node/test_dropped_clients.py.
