# A hub hung up on a client with many stalled programs

**Found by.** A reading of the switchboard.

**How it showed.** Over 256 programs waited behind a rotation at a paused worker. The hub dropped their client, where a plain node answers `busy`.

**Cause.** The bound on a connection's waiting programs was older than the way to refuse them.

**Fix.** The oldest of too many is refused, as an overdue one is. Refusing the newest would hit the releases that follow given-up programs.

**Test.** tests/virtual/test_stalled_programs.py.
