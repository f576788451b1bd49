# The recorder as a part of the network

The [store](record-store.md) and the [nodes' side](shipping-records.md) have no sockets. This entry is about the process around them, in `runtime/recorder/`, and its place in the network's files.

## One shared secret for each connection

A recorder must prove itself to 400 nodes, know that each is the real one, and be known to operators and to its twin. Nodes' certificates change with every move and rotation.

| Option | Verdict |
|---|---|
| Give the recorder a credential for each node, as an application has. | Every move rewrites a certificate, so a take-over would need an export to the recorders' hosts before they could dial again. Rotation, purging and the marks in etcd would each need a new kind of secret. |
| Bind the token to the certificate that the node shows. | A stranger cannot use the token, but could still pose as a node and forge bills. |
| TLS with a pre-shared key. | Python has it only from 3.13. |
| One shared secret, from which the token and an Ed25519 certificate are derived. The caller names itself in TLS's server name. | Chosen. It is one more entry in `shared_keys`, and export, rotation and take-over needed no change. |

The token also depends on the recorder's incarnation. Otherwise a recorder on a host that was only cut off could confirm records in its successor's name.

With etcd, an upgrade had to work with no export, but secrets never pass through etcd. The only secret that all hosts share is their signing key, so the first secrets of an upgraded network follow from it, and a host takes them on if the version's marks match.
That let any host read all bills, and [each host now derives only its own](bugs/first-recorder-secrets-were-every-hosts.md). Deriving them so always would spare exports for new nodes too, but would let any host read all bills for good.

## Threads and processes

Sockets run on one thread, and the store's writer on another, so a database that hangs can still be reported. Queries run in child processes. That was reasoned and not measured: SQLite's module gives up the interpreter's lock for each row, and would wait up to 5 ms each time behind a thread that computes sums.

The first version handed each batch to the writer as it came. We guessed that rows would dominate, and the profile said otherwise.

| `tidewater`, 40 s, on 8 cores of a busy machine | Both recorders, in cores | Share of the service |
|---|---|---|
| Each batch decoded and handed over at once; the twin followed every 10 s | 0.32 | 7.2% |
| Lines wait, and are decoded together before each commit; the twin followed every 60 s | 0.19 | 3.7% |

Of one recorder's samples in the first version, 36% were on the sockets' thread and 19% followed the twin. The second row has no round with the twin in it.
Over 125 s, the recorders took 0.20 of 4.31 cores, or 4.6%, so the target of 3% is missed. The machine had a load of 47 on 32 cores, and each figure is from one run. What remains is spread over decoding, joining and writing.
Near the end of that run, `entlink usage --per total` took 3.2 s, and all 1,200 links were `complete`.

## What a command sees

People run `entlink usage` right after an order, so the command has the recorder fetch from the nodes and the twin first. That takes about 50 ms on a small network.
At first a link counted as fetched once either end had stated a span. But refusals and hold times come only from their own end, and a paused node made its neighbour look silent. The recorder now waits for each end.

## Damage, and restores

Setting every damaged file aside at once would heal fastest. But if both twins are damaged, the network would go on with two empty stores, and a second fault could overwrite the file that was set aside. So a file is given up only while the twin answers.

A restore could swap files, as for a node. That would throw away whatever only this store has, need the recorder stopped, and not work for a database. Pouring the backup in as if it were a twin has none of these faults, and is as slow as filling from a twin.

## A test that depended on speed

The check that stores have a moving node's records takes 50 ms. A test of two planned moves had an order of one second's work, which had to stay unfinished through both. It had 7,610 of its 10,000 pairs when the second move began, and now ran out. Moving the check behind the pause was right in itself, as the records are then final, but did not help. The order is now four times as long.

## Beside 0.5.0

`tidewater --scale 0.25` ran for 30 s on three cores of a machine with a load of 35 to 58, twice with each version in turn. The later version has all other changes since 0.5.0 too, so these figures only bound what recording costs.

| | 0.5.0 | With recorders |
|---|---|---|
| Service, in cores | 1.21, 1.29 | 1.46, 1.48, of which the recorders took 0.05 |
| Stored orders fulfilled | 97.3%, 97.0% | 96.6%, 94.7% |
| p99 of the answer | 25 ms, 42 ms | 53 ms, 78 ms |
