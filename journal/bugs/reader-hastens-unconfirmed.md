# A client that only read on made an order `unconfirmed` early

**Found by** the seed search: `standing` 400040374.

**How it showed.** Both disks lost an order, and its heir was told `unknown`. An old disk brought the order back, and it was `unconfirmed` before its deadline.

**Cause.** The heir asked what had followed, and so became the order's reader. The node took any reader for an heir that was waiting for an outcome.

**Fix.** A node hastens that verdict on a failed order only if a client has asked it for a take-over.

**Cost.** If the node restarts between that request and the verdict, the heir waits until the deadline.

**Test.** tests/virtual/test_early_unconfirmed.py.
