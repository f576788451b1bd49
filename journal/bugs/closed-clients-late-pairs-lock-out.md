# Open: late pairs of clients that have closed lock their application out

**Found by.** Model-run testing of the clients.

**How it showed.** A program opened a client for each key order, read it to its end and closed. Nearly half of those that failed at
their deadlines had pairs that came after the loop. After 2,305 failures 1,024 were open, and an idle link refused the application as
`too_many_orders`. They stay for the retention time.

**Cause.** The node [asks for room](clients-share-late-pair-limit.md) only of clients that are still connected.

**Why it stays.** We built no fix. The node cannot tell such pairs from those that a crashed application will resume. A client that gave
them up as it closed would [lose a backlog](deadline-discards-backlog.md) again, and lost data is worse than a refusal. A client could
tell its node, as it closes, that the node may give them up for room. That needs a new word in the protocol and the record.

**Test.** checks/open_bugs/closed-clients-late-pairs-lock-out.py.
