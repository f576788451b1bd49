# One failed read left a hole in a peer's archive

**Found by.** Model-run testing of the disks.

**How it showed.** After one EIO at the sender, an emptied node said `unknown` of a fulfilled order for good.

**Cause.** The entry was skipped, and the other end recorded that it had everything.

**Fix.** A read is tried three times. An entry that still cannot be read is reported as a gap, which the other end keeps
on its disk and asks from. The sender tries it every 2 s, and starts a new catch-up once it can read it or it has
expired.

**Cost.** While there is a gap, look-ups of unknown names say `catching_up`, and each new session sends the archive from
there again. What an end already has is no longer written twice.

**Test.** `test_every_read_fails_once` and `test_what_the_peer_could_not_read_stays_lacking_until_it_can` in
tests/link/test_broken_catch_ups.py.
