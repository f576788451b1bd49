# Mended: a void was sure, though the other application had the pairs

**How it showed.** A receiver read 600 measured pairs, let go, and resumed by name after its node had lost its disk. It was told that they were lost, and
said so. The requester's void was not in doubt.

**Cause.** A node believed the report of an end's only client. That is no proof where the client does not recall what it had, or where the node does not
recall another client.

| Who had the pairs | Fix |
|---|---|
| The same client, before it let go of a measured order | A measured pair can come more than once, so its loss is in doubt if it may have been sent. |
| A second receiver of measured pairs, of which only the lost disk knew | The same. |
| A second receiver of stored pairs, of which only the lost disk knew | A later receiver gets stored pairs only once the peer has answered an `Echo`, which follows the change of seat. |
| The same client, before it let go of a standing order | It takes the seat anew, as its own successor. |
| An earlier client under 0.3.0, which recorded no doubt | The conversion doubts every reported loss. A cursor that does not list its doubts is all in doubt. |

**The other option.** Doubting every loss from before the node's present process is one line. But then every restart would put voids in doubt, and the mark
would say little. The `Echo` costs a later receiver one round trip, which usually ends before its first pair is made.

**Tests.** tests/virtual/test_forgotten_readers.py, tests/upgrade/test_conversion.py.
