# Open: a holder that resumes during a reboot is given a guess as its deadline

**Found by.** Model-run testing of the fixes to deadlines.

**How it showed.** The requester's node restarted, and the station came back with its wall clock 60 s ahead. A client that was waiting in
`resume(name)` failed the order 34 s early.

**Cause.** The node answers as soon as it has any time for the deadline. The new clock's first reading gives a guess, a few milliseconds
before the peer's correction.

**Why it stays.** No fix was tried. The node cannot simply wait for a sure time, as none comes if its peer has restarted too.

**Test.** checks/open_bugs/resumed-holder-gets-guessed-deadline.py.
