# A restarted node refused orders as `not_accepting` while their receivers reconnected

**Found by.** Replays of [a hub's restart](../hub-losses.md).

**How it showed.** About 130 orders of each restart were told that their receiver does not accept them, and to wait for a second.

**Cause.** The node took the absence of a client for its refusal.

**Fix.** For the 3 s in which a restarted end keeps its receivers' seats, it says `catching_up` for an application that it knows. Its retry is after 0.1 s.

**A wrong guess.** A new link has an epoch by the time that it has caught up, so at first new networks said `catching_up` too.

**Cost.** A receiver that really does not accept is named 3 s later. The orders are still refused: holding them would need a further queue at both ends.

**Test.** tests/virtual/test_returning_receivers.py.
