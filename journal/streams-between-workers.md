# Bounding what waits for a worker

**The problem.** Workers talked over streams that had a client's limits. Three independent tests filled one with `accept`s, and each ended the hub: [a burst](bugs/burst-of-accepts-ends-hub.md), [short connections](bugs/reconnecting-client-ends-hub.md) and [a paused worker](bugs/paused-worker-ends-hub.md).

Only the last of these options was built. The others fail on one of those three cases.

| Option | Why not |
|---|---|
| Lift the limit. | A hub of three workers had already grown to 1.6 GB in 20 s. |
| Stop reading an application while its news is unsent. | One paused worker would lock that application out of every other link. |
| Forget the news of clients that have left. | The clients of a burst stay connected. |
| Keep the news as state at the home, and send it within a window. | This was chosen. |

**The design.** The home keeps, for each other worker, what that has yet to hear of each present client: its arrival, its first and latest `pong`, and its first `accept`. It sends at most four bulletins that the worker has not noted.
So memory is bounded by the number of connections, and an urgent message waits behind four bulletins at most. Each application gets its own share of a bulletin's `accept`s, and a client feels the push only as a later `ok`.

A lane carries a client's own lines, which cannot be merged or forgotten. A full lane therefore stops the home from reading that client. The limit is 1 MiB rather than the kernel's buffer, since that counts each write's overhead, and a few hundred small lines would fill it.

Every other message is a question that its asker counts, or the answer to one.

**What it changed elsewhere.** A lane can now come for a client that no bulletin will ever name, so a worker greets any unknown client from its lane's first line.

**What is left.** Events for a client whose home is paused are still held to that client's limit of 16 MiB.
