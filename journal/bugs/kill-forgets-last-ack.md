# A kill a second after a client closed voided the pairs that it had saved

**Found by.** Model-run testing of the clients.

**How it showed.** A client acknowledged a failed order's 400 pairs and closed. Its node was killed 1 s later. After the
retention time the other end was told that they were void.

**Cause and fix.** As in idle-link-withholds-last-ack.md.

**Left.** See close-does-not-wait-for-last-ack.md.

**Test.** tests/virtual/test_last_acknowledgements.py.
