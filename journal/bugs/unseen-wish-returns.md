# A move that its host never saw came back with a snapshot

**Found by.** It was a known issue.

**How it showed.** A move was called off while its host was out of touch with etcd. After a restore of etcd, the node moved after all.

**Cause.** A host knew only the wishes that it had seen end.

**Fix.** The command changes an unclaimed wish every second. A host takes a wish that came while it was out of touch only once it sees that, and withdraws it after 5 s otherwise. A wish that appears between two close looks is taken at once, as before. Letting the other hosts withdraw it would only have raced with the move.

**Cost.** Such a move starts up to 1 s later, and is given up if its command has been killed. A host that has begun a move and is then cut off cannot tell a call-off from a killed command.

**Test.** The last in tests/takeover/test_wishes.py.
