# A held-up receiver gets orders after closing (open)

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A receiver at a hub sends over 1 MiB of requests for a paused worker, and closes. Orders on running links are still admitted for it and fail, although another receiver accepts them.

**Cause.** `ClientListener._serve` ignores a hang-up while a full lane holds the client up.

**Why it is open.** It was found too late for a fix. On a hang-up, the home could read what the kernel still has, and close the connection.

**Test.** The test in tests/runtime/test_held_up_hang_ups.py is a strict expected failure.
