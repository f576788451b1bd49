# A closed receiver left a sound link called down

**Found by** an independent test of the fixes for paused workers, on real processes. No release has it.

**How it showed.** Two workers were paused during a client's first `accept`, and the client closed before they went on. Until the hub restarted, one of them said `link_down` in place of `not_accepting` and `over_receiver_limit`.

**Cause.** The home counts on the board the `accept`s that it has answered without a worker, and takes a closed client's count back. The bulletin outlived the client. When one worker noted it, the home counted the other again, whose lane was closed and could never answer.

**Fix.** `vouch_for` counts nothing for a client that has closed.

**Test.** `test_a_receiver_that_closes_before_two_of_them_go_on_leaves_no_link_called_down` in tests/virtual/test_stalled_workers.py.
