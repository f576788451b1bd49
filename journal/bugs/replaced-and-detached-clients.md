# Three small untruths of replaced and detached clients

**Found by.** Reading, by independent tests of the core and of the clients. Each was then shown with a scripted node.

**How it showed.** A replaced qlink receiver cancelled its successor's order as it closed. A replaced receiver called its successor's periods missed without doubt, and the commands printed no period's doubt. The cancel of a detached order vanished if the client was offline.

**Cause.** None of these paths looked at whether the client still had the order.

**Fix.** A replaced client abandons nothing, and its missed periods are `in_doubt`, which the commands print. A detached order's cancel is kept until the node has recorded it.

**Test.** tests/client/test_late_readers.py and test_namesakes.py.
