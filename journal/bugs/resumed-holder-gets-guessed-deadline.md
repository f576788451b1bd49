# A holder that resumed during a reboot was given a guess as its deadline

**Found by.** Model-run testing of the fixes to deadlines.

**How it showed.** The requester's node restarted, and the station came back with its wall clock 60 s ahead. A client that was waiting in
`resume(name)` failed the order 34 s early.

**Cause.** The node answered as soon as it had any time for the deadline. The new clock's first reading gives a guess, a few milliseconds
before the peer's correction. A standing order's timetable was judged by the same guess.

**Fix.** The node cannot simply wait for a sure time, as none comes if its peer has restarted too. So once both ends have the new clock, the
lead moves the deadlines that either knows, and then sends `DeadlinesMoved`. A take-over waits for a sure time or for that message. A status
whose time is still a guess says `guessed`.

**Cost.** A take-over by name now also waits until the peer has reached the station.

**Test.** `test_a_new_holder_waits_for_the_deadline_that_the_peer_knows` in tests/virtual/test_lost_time.py.
