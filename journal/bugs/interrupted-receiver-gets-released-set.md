# After Ctrl-C, `receive_group` returned a set that it had released

**Found by.** A test that interrupts the call at each of the library's lines.

**How it showed.** The interrupted call released its set, as it should. The next call then returned that same group, whose qubits were gone.

**Cause.** The call first arranged the release, and then took the leg off the client's list. An interrupt between those two steps left the leg listed.
With the steps the other way round, it would leave the set held by nobody.

**Fix.** The set is released only if its leg has left the list. Otherwise the next call returns it.

**Test.** tests/client/test_interrupts.py.
