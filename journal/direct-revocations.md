# A revocation goes to the nodes too

**The problem.** Revocations travelled only through etcd, so a host that had lost etcd went on accepting a removed application's token. We had called that a limit. But its proof covers only a host that the operator cannot reach either.

Only the last option was built.

| Option | Why not |
|---|---|
| A host without etcd refuses all tokens after a while. | An outage of etcd would stop the whole network. |
| The command sends the version to the host's warden. | The operator's machine is known to reach only the nodes' ports. A version that etcd has refused must not be taken on, so a full etcd would still keep a token alive. |
| The command tells a node which tokens to keep. | A late message, or one for an earlier network in that folder, would revoke later tokens. It needs numbers that outlast a restored etcd. |
| The command tells a node the digests of the tokens to refuse. | This was chosen. Such a message is true whenever it comes, and however often. |

The node saves an empty file for each digest. Its workers can all do that at once, a full disk has room for it, and no export overwrites it. It drops those that its secrets no longer have.

The command tells only the nodes of hosts that lack the version after a second, since a handshake with each of 10,000 nodes would take minutes. If the edit fails, it tells all.
That is the one thing that a refused edit leaves behind. We preferred a dead token to a command without any effect, as an operator who removes an application may be answering a leak.

**What remains.** A host that neither etcd nor the command reaches sees just an outage of etcd. The command cannot tell it from a dead one, so it fails for both.
