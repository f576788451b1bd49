# A link that was catching up dropped what a closing client had said

**Found by.** Model-run testing of the clients, on real processes.

**How it showed.** A node restarted while its peer was paused. A client acknowledged its last 400 pairs, and closed. After the
retention time the other end was told that they were void. In the same way a cancel was lost, and a standing order ran on.

**Cause.** Such requests wait until the link has caught up. When their connection closed, only its verdicts were kept.

**Fix.** The last request of each kind about each order is kept: `ack`, `resume`, `let_go`, `cancel` and `verdict`. A `resume` then
counts only as an acknowledgement. Those that ask for an order are still dropped, as nobody is left to read it, and so is the
`let_go` of a client that is back.

**Cost.** Up to 4 MiB of each kind, for each application on a link. They are in memory: see
second-restart-drops-last-words.md.

**Test.** tests/virtual/test_closing_during_catch_up.py.
