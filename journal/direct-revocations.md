# A revocation goes to the nodes too

**The problem.** Revocations travelled only through etcd, so a host that had lost etcd went on accepting a removed application's token. We had called that a limit. But its proof covers only a host that the operator cannot reach either.

Only the last option was built.

| Option | Why not |
|---|---|
| A host without etcd refuses all tokens after a while. | An outage of etcd would stop the whole network. |
| The command sends the version to the host's warden. | The operator's machine may reach only the nodes' ports. A version that etcd has refused must not be taken on, so a full etcd would still keep a token alive. |
| The command tells a node which tokens to keep. | A late message, or one for an earlier network in that folder, would revoke later tokens. It needs numbers that outlast a restored etcd. |
| The command tells a node the digests of the tokens to refuse. | This was chosen. Such a message is true whenever it comes, and however often. |

The node saves an empty file for each digest. Its workers can all do that at once, a full disk has room for it, and no export overwrites it.
If etcd cannot take the edit, the tokens die all the same. We preferred that to a command without any effect, as an operator who removes an application may be answering a leak.

## From a message to state

That first design took the message for the revocation, and [failed in six ways](bugs/revocation-was-only-a-message.md). Now the revoked digests are a set that only grows, and each copy of it is merged by union.

| Where | How it gets there |
|---|---|
| The node's secrets | Whichever edit takes a token out of them lists it there, in the same write. So a repeat of the command knows what the first run knew, and each export carries it. |
| `revoked/NODE/` on a host | From those secrets, from a version that no longer names the token, from the command, or from another host's report. Older secrets or versions then change nothing. |
| A host's report in etcd | It has only the digests that the version still names, so it is empty unless etcd was down. A standby saves them before it takes any version on. |

A version needs no list, as its marks name the tokens that live. That is the compact form, provided that a [first folder from a backup](bugs/first-folder-from-a-backup.md) cannot publish older marks.
The lists keep a node's latest 1,024 tokens, and a host also keeps any that the node's secrets still have.

| Also considered | Why not |
|---|---|
| Number the tokens, and keep one floor for each application. | A first folder from a backup gives the same numbers out again. |
| The command shakes hands with every node. | That takes minutes for 10,000 nodes. It also needs the operator's token and the node's certificate, which `app renew operator` and new standbys change before the export. |
| The hosts pass digests on with their probes. | That does not help if the node's host is already lost, and the command would not know who has heard. |

So the usual confirmation comes through etcd. A warden asks its nodes with which marks they run, and reports those that lag. The command speaks directly only to the copies that remain: to the node, and to the warden, which answers for a node that is not running.
A host that only stands by need not confirm a version, as it can get the node only with a later one. Without a version it must.

**What remains.** A host that neither etcd nor the command reaches sees just an outage of etcd. The command cannot tell it from a dead one, so it fails for both, until the operator takes the host out of the network.
