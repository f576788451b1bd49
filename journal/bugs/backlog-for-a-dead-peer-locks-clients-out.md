# A backlog for a dead peer locked clients out of every link

**Found by.** A test of the clients on real processes.

**How it showed.** A node restarted without its neighbour, and hung up on 100 clients about 1,200 times. Their orders on a sound link failed as `handover_missed`. It also hung up on one `hand_in` of 400 verdicts.

**Cause.** The node closed a connection when too many requests waited for one link, and each new connection repeated them. Every copy of a repeated report waited too.

**Fix.** The node sheds what it has no room for, and the connection stays. `sync` names the link, and `cancel` is `busy`. Once the peer has answered, the node handles what it kept, and only then hangs up, so that the client repeats the rest. An `ack` or `verdict` that already waits is not kept twice.

**A wrong guess.** The first attempt shed only while the peer was known to be silent. An idle link does not know that until it asks, and a backlog that was too large for a sound link never got through.

**Not chosen.** A smaller window in the library would leave fewer verdicts with the node if the client is killed, and would not help other clients. A new line that asks for the repeat would spare the reconnection, but existing clients would ignore it.

**Cost.** A client whose requests were shed reconnects when the link is back. With 100 clients that had 260 verdicts each, that took about three connections each. Shedding begins at three quarters of the old limits.

**Test.** tests/virtual/test_shed_requests.py.
