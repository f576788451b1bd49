# Look-ups said `unconfirmed` of a living holder after a cut of 3 s

**Found by.** A review of the limits in the guarantees.

**How it showed.** A holder on another machine lost its connection. Three seconds later, and past the deadline, look-ups said `unconfirmed` until it returned.

**Cause.** One wait served the receiver's outcome, its voids and look-ups. It must be short for the first two, as [an earlier attempt](../limits-of-outcomes.md) showed.

**Fix.** The node's verdict records that it could not test the holder's lifeline. Both ends then answer look-ups with `catching_up` until 60 s after the deadline, which is true whether the holder lives or not.
The receiver is still told `unconfirmed` after 3 s. So are look-ups if the client gave no lifeline, since fault tests and the independent check 3.14 demand that, or if the node lacks the clock that the deadline is on.

**Cost.** If that holder is dead, `group_outcome` can wait for that minute, and a repeat of the ID raises `HeldElsewhere` or `NodeBusy` meanwhile. `resume` does not wait.

**Test.** tests/virtual/test_far_holders.py.
