# A held-up receiver gets orders after closing

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A receiver at a hub sends over 1 MiB of requests for a paused worker, and closes. Orders on running links are still admitted for it and fail, although another receiver accepts them.

**Cause.** `ClientListener._serve` ignores a hang-up while a full lane holds the client up.

**Fix.** A client that has hung up is freed from the limit of 1 MiB for each lane, so its home reads it to its end. Its application's limit of 16 MiB still holds it.

**Rejected.** Dropping the connection would lose its last words. Reading on without any limit would let an application fill the memory by connecting again and again.

**What is left.** Past the application's limit, the client still gets orders until the lane empties. So it does if its hang-up waits behind more bytes than the node's kernel takes.

**Tests.** tests/runtime/test_held_up_hang_ups.py has a test that was a strict expected failure before the fix, and one of the application's limit.
