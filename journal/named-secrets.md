# A version names its secrets

**The problem.** A version of the network file reaches a host through etcd at once, and its secrets only with an export. In 0.4.0 a
version had one fingerprint for each host. That showed that something differed, but not for which part, nor whether a secret was
missing or withdrawn. So a standby [took a node over with retired secrets](bugs/standby-with-retired-secrets-takes-over.md), and
[cancelled a new application's orders](bugs/standby-without-new-secrets-cancels-orders.md).

Only the last option was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Demand the host's whole fingerprint. | One new token would keep every part from its standby. A restart in place would still accept retired tokens. |
| Keep a fingerprint for each part. | It cannot tell a withdrawn secret from a missing one, and a part must serve on without the latter. |
| Count the phases of rotations in the file and in each export. | After an interrupted phase, the count and the secrets could disagree, and a host would keep the wrong one of two. |
| Name each secret by four bytes of its hash. | This was chosen. It adds under six bytes to the file for each secret of each part. |

A host can run a part if it has every named secret. A part accepts only named ones, unless its export is at least as new as its
version. In place of a secret that it lacks, it uses one that nobody has. 0.4.0 left the link or application out instead, which
the node could not tell from a removal.

A version names nothing [while hosts run 0.4.0](bugs/edit-before-upgrade-blocks-it.md). `entlink upgrade` then adds the marks.

**What a standby needs.** At first it needed every named secret, so [an unexported addition kept a lost node
down](bugs/unexported-addition-keeps-lost-node-down.md). Now a host reports each part that lacks only additions, with the version of
the first. A standby is fit if the part's present host has reported nothing from that version on either. We had ruled that out
because the report may be old. But an old report only puts the new link or application out of reach until the export, and cancels nothing.

**The cost.** A part is not taken over while its standby lacks a secret that its host has, or one that replaces another.

## Two limits that stayed

**A clean restart of `entlink up` still leaves its nodes unable to vouch for their links.** The idea was to keep the supervisor's
mark in etcd. But a host may start and serve while etcd is down, which leaves the mark as it is. If its folder is then restored from
a copy of the clean stop, the mark fits an old disk. [The model](moves_model.py) loses a safe fact that way, without
`NO_MARKS_IN_ETCD`. The price of a fix would be that no host starts without etcd.

We once claimed that no other place for the mark helps. That proof needed a replacement machine that starts by `trust-files`, and a first
machine that then returns unbooted, which [the guarantees exclude](start-without-etcd.md). So this is an open bug, with an expected failure.

A mark in the machine's memory was weighed, and not built. It misses a run of the same host in a container, on a replacement or with 0.4.0.
The first folder would then vouch for orders that it lacks, where today the link waits. The mark would have to count only if etcd's last report of the host
has the same `run`, which the warden would have to tell the supervisor before any node starts.

That has since been built. A supervisor's mark is now its `run`, and it notes that in `/dev/shm` at a clean stop. The next warden removes the note unless etcd's last report has that run, and the
supervisor takes what is left when it gets its first version. So no message between the two was needed. A start without etcd drops the note. Only a run elsewhere that etcd has never heard of gets past this,
which is a second machine under one name.

**A host whose folder is restored can still start while etcd is down, if no standby that it asks has heard of a move.** The idea was
for `entlink move` to wait until those standbys have recorded the move. A part that moves to its standby needs no wait, since that
host saves the version before it runs the part. What remains is a former standby that was down for the change. It may be gone for
good, so the command cannot wait for it. The limit [has since been mended](start-without-etcd.md) in another way.
