# Edits that cost what they change

**The problem.** At 4,000 nodes with etcd, adding one application took 65 s and reloaded every part. Exporting was quadratic, and `status` took a minute.
The aims were 2 s for an edit, a minute for anything that must touch every node, and 5 s for `status`.

All times are single runs of `benchmarks/control_plane.py`, on a memory disk and on three or eight cores of a busy machine. Two hosts ran on the same cores during the edits, and they had the recorders and the processors' simulator.

| Seconds | 400 | With etcd | 4,000 | With etcd | 10,000 | With etcd | 0.5.0 at 4,000 with etcd |
|---|---|---|---|---|---|---|---|
| `init` | 0.6 | 1.2 | 5.0 | 6.9 | 9 to 12 | 17 to 20 | 26 |
| `export --all` | 0.7 | 1.3 | 5.9 | 12 | 10 to 13 | 22 to 29 | 16 for one host |
| A phase of `rotate` | 0.8 | 1.5 | 6.5 | 9.0 | 16 | 20 to 23 | 24 |
| `app add` or `remove` | 0.3 | 0.9 | 0.7 | 1.1 to 1.9 | 1.3 | **2.4 to 3.5** | 65 |
| `link add` or `remove` | 0.4 | 1.0 | 1.0 | 1.4 to **2.4** | 1.3 to 1.8 | **3.3 to 4.8** | 26 |

With etcd, a time includes the wait until the running hosts have the version. With no host running, the four edits took 1.4 to 1.8 s at 10,000 nodes. During a rotation, `app add` takes 2.4 to 3.2 s there, as it parses the rotation's file.
At 4,000 nodes on a real disk, `init` took 10 s, `export --all` 15 s, and an edit 1.1 to 1.4 s.

With etcd, an edit reloaded 4 to 7 parts: its own, and the recorders. Without etcd, `entlink reload` still asks every part of its machine, which takes 3 s at 10,000 nodes.
In the runs of 768 nodes and more, all 14,590 orders on a link of the edited nodes were fulfilled. At 400 nodes, 2 of 5,531 failed, and a run beside other work ended with one unanswered order. We did not trace those.

## The causes, and what each change gained

| Cause | Change | Gain by itself |
|---|---|---|
| Every edit read all secrets and credentials several times, to finish whatever had been interrupted. | A mark says that the last edit finished. An edit then looks only at the parts whose entries or keys differ. | `app add` at 10,000 with etcd: from minutes to 2.6 s |
| A host's fingerprint hashed all its secrets, so an edit read those of several hosts, and an export those of all. | The fingerprint hashes the marks, which the version has anyway. | 2.6 to 1.7 s. One export: 3.7 to 1.7 s |
| Keys were made for every link and then filtered, and the collector walked the parsed file. | Keys are made for the wanted parts, and brief commands collect nothing. | `link add`: 2.5 to 1.7 s |
| Each part parsed the whole file at each start and reload, for 11 to 19 ms at 3,000 nodes. | The supervisor shares one excerpt for each part, and reloads a part only if its excerpt or secrets change. | From every part to 4 to 7 |
| Each kit got the scenario written afresh, and each export looked at every link for every node. | Hosts share one copy on the disk, and are exported together. | `multihost prepare` of 3,000 nodes: 135 to 48 s |
| `init` and exports read every credential to see whether its node had moved. | They look only at nodes that have. | `multihost prepare` of 10,000 nodes, with 90,000 applications: 86 to 60 s |
| A client knocks at its node's standby, and redials a dead node, dozens of times a second. | The monitor finds the host that listens, and connects to that alone. | With 3,000 nodes down, `status`: 5.6 to 3.0 s |
| The dashboard showed nothing before its first round at 100 nodes a second. | That round is quicker, and snapshots come every 4 s. | With the change above: 64 to 13 s |
| The map drew 9,000 dashed lines, and the browser did not finish in 50 s. | It draws at most 1,500. | The page loads in 1.4 s, and a click takes 0.4 s |
| A recorder dialled 750 nodes at once, which timed out in each other's way. | It dials 16 at once. | Not measured by itself |
| `usage` made six queries for each link's running hour. | It reads up to 256 links at once. | On 9,000 links: 31 to 3.6 s, and 54,032 queries to 260 |

## Options that were not built

- **Derive every secret from the hosts' key pairs, and drop exports.** That would remove about 1,500 lines, where this work added about 600. It also changes what every host of 0.5.0 has, and so needs an upgrade of its own.
- **Put the stamps of all secrets in the mark,** to notice a file that is put back. An edit instead purges the parts that it concerns before it issues anything, and an export marks its parts afresh.

## What went wrong

- Excerpts were first compared by a hash of their encoding. The encoder leaves out a default only if it is the same object, so a copied network concerned every part.
- Marks were sorted, so the fingerprint could not tell `switch` from `prepare`, and no host asked for its export. They now keep the order of the secrets.
- A rotation kept a link's new secret at a station that the link had left. A look at all parts removed it with the link, but a look at some would not have. Each part now keeps only its own.
- A station's excerpt named the processors' simulator with an empty host, which the station then tried to look up.

## What stands in the way

An edit of 10,000 nodes still parses the file of 10 MB twice and encodes it twice, and imports take 0.3 s. Each warden then needs 0.2 s to fetch and parse it, besides its poll.
A link also concerns the one simulator of the processors, which has a secret for every link and node. Its 40,000 secrets cost the command about 0.4 s, and its host as much again.
Getting below 2 s needs a file in pieces on disk too, and a simulator for each host.

`status` needs about 8 ms of CPU for each running node, and half of that is a TLS handshake with P-384, which this machine's OpenSSL prefers. With 768 nodes on its own eight cores it took 3.0 to 3.6 s. We could not start 3,000 on those cores.

At 30,000 nodes the file would pass the 32 MiB that a host's shared memory takes. A network with etcd also gives each part a port of its own, which ends at about 55,000.

## A second look, after the country

**`status`** had taken 10 s on the idle country. Two processes stood in for 3,000 nodes on 57 hosts, and answered `inspect` over TLS, on the same four cores as the command. Under 1% of their time was withheld.
The command needs 22 s of CPU, or 7.3 ms a node, in as many processes as it has cores. The handshake is 4.2 ms of that, a TLS context 0.7, and the knocks about 0.5. Only 0.9 s is not shared out.

| Version | The whole command | Its round of the nodes | Running nodes that it called silent or down |
|---|---|---|---|
| Before | 10.9, 12.1 and, beside other work, 13.5 s | | 0, 0 and 17. On one core under a profiler, all. |
| Knocks take turns | 10.1, 10.1 and 10.6 s | | 0, 2,171 and 1,540 |
| A slow turn also makes room for one other, and not for two | | 7.9 to 10.7 s | 0 in five runs. With four busy loops on those cores, 660. |

So the find was a wrong answer, and not time. Each slow answer had let two more nodes be asked, which slowed the rest until they timed out. Two tries that grew only while no answer came, measured beside a test suite,
still called 1,400 and 1,700 nodes silent. The price is that a process now gets through only 40 paused nodes a second. With all nodes down, the command takes 3.2 s, as before.

It still misses 5 s on four cores. P-256 would save about half, but the choice of curve [stays with the machine](bugs/tls-crowd-barely-reconnects.md). The real mend is for each host to gather its own nodes' reports,
which leaves 57 handshakes. That needs a TCP port on every host, and was not built.

**`usage`** took 6.2 s for the running hour of 9,000 links with 400,000 orders and 100,000 rows, from SQLite alone. A third is the database's grouping, and the rest is Python's work for each group.
The running hour is summed from its rows at each question, so the time grows with its orders. We did not reproduce the country's 32 s on PostgreSQL, and changed nothing. Sums that are kept up during the hour would be the mend.

**Edits** at 10,000 nodes now check only the entries that have changed, which takes 60 ms and not 183, and settle the standbys in 56 ms and not 77. In one run each, with two hosts running, the four edits went from 2.7, 3.7, 3.5 and 2.8 s
to 2.6, 3.4, 2.6 and 2.3 s. That is within the noise, and still over 2 s. What is left is spread thinly: two parses of 81 ms, two encodings of 104, six walks over the links of 22, and 0.7 to 1 s for the hosts to take the version on.
A take-over's own rules take 12 ms or less each, so only a version that is a small change on top of another would speed it up.
