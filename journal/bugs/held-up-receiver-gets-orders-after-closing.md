# A held-up receiver gets orders after closing

**Found by** an independent test of the latest fixes, on real processes. Release 0.4.0 does not have it.

**How it shows.** A receiver at a hub sends over 1 MiB of requests for a paused worker, and closes. Orders on running links are still admitted for it and fail, although another receiver accepts them.

**Cause.** `ClientListener._serve` ignores a hang-up while a full lane holds the client up.

**Fix.** A client that has hung up is freed from the limit of 1 MiB for each lane, so its home reads it to its end. Its application's limit of 16 MiB still holds it.

**Rejected.** Dropping the connection would lose its last words. Reading on without any limit would let an application fill the memory by connecting again and again.

**Past the application's limit.** The client still got orders until the lane emptied. The home now marks it as closed on the board as soon as the kernel reports the hang-up, whatever is left to read.
`test_a_home_notices_a_hang_up_however_much_waits` and `test_no_worker_gives_an_order_to_a_receiver_that_has_closed` show that.

**The limit.** A hang-up can wait in the client's kernel, behind more bytes than the node's kernel takes. The node then sees just what it would of a living client. The first event that it sends draws a reset, which ends the doubt.

**Tests.** tests/runtime/test_held_up_hang_ups.py has a test that was a strict expected failure before the fix, and one of the application's limit.
