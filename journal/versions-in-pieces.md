# Versions in etcd as pieces, and edits that are taken back

**The problem.** A version of the network file was one value in etcd, of 186 bytes a node, or 330 during a rotation. etcd takes 1.5 MiB by default. At 5,000 nodes `rotate prepare`
failed with "etcd does not answer", and left a draft that every later edit tried to publish. No token could then be revoked.

## The layout

Only the last option was built.

| Option | Why not |
|---|---|
| Ask operators to raise etcd's limit. | The defaults must work, and every edit would still send the whole network to every host. |
| Cut the compressed file every 512 KiB. | It fits, but one new entry changes every piece. |
| Keep one key for each node and link. | A rotation changes 10,000 keys, and a transaction has at most 128. Each key would need its own signature, and a reader could not tell that one is missing. |
| Cut after each entry whose name hashes to zero, name pieces by their hashes, and sign a list of them. | This was chosen. The list and the head change in one transaction. |

A piece has 256 entries on average. In the test of 10,000 nodes, an edit of two of them writes at most three pieces, and a host that has the earlier version reads only those.
The commands and the hosts still encode and parse the whole file, which this layout does not demand. With 10,000 nodes, 30,000 links and etcd's defaults, `init` took 49 s on one core, `rotate prepare` 78 s and the next `export` 67 s.

**Deleting pieces was the hard part.** With plain hashes, one writer can delete a piece that another has just written for the next version. So a piece's name also has the number of the version that brought it, and a version inherits
pieces only from its parent. Whatever the latest version lacks, and is no newer than it, can then never be used again. A reader that finds a piece missing reads the list again.
A seeded test lets other writers in between any two requests.

A take-over compared two keys for each lost host, so it could move at most 63 hosts. It now reads the leases, and demands that none has been created since. Any host's return makes it try again at the next poll.

## What a failed edit leaves

An edit writes secrets, credentials and the draft before it asks etcd, so that a crash at any step is safe. Publishing first would have needed a second way through every edit. Instead each
write and removal notes what it replaces, and a refusal retraces the steps backwards, through states that were all safe on the way out.

It is taken back only if etcd surely lacks the version. A member that fell silent may still apply it, so the draft then stays, as before. etcd also applies the very write that passes its quota, and
answers that it is full. So the command reads the head after each refusal.

We also found that an error inside another's handler was worded with the outer one's cause, since the search for the first cause went too far.
