# A restored host started on the word of a former standby

**Found by.** a review of the documented limits

**How it showed.** The node `a` gets a new standby while its former one is away, and moves there while its own host is away too. The
folder of its neighbour's host is then restored from before all that, and started while etcd is down. That host asked only the former
standby, which knew of nothing later, and so it started. Its node could then serve with the former `a`, and an order could have two outcomes.

**Cause.** [The model](../moves_model.py) took it as given that a part's standby knows of every move of it. That fails once standbys change.

**Fix.** A link's hosts are those that run its nodes or stand by for them. A host that starts without etcd now asks all the hosts of its
links. After an edit has changed a link's hosts, neither node moves until two of the earlier ones have the edit. Whichever is restored then
asks one that knows. The edit leaves a notice in etcd in the same transaction, and `rules.unfitness` reads that for take-overs, returns and `move`.

[standbys_model.py](../standbys_model.py) finds no hole in 9,684,290 states with four edits, and one without each of its three rules.
moves_model.py now lets a host boot past any move that has yet to serve, and finds no hole in 953,164 states.

**What failed.**

| Rule | Why not |
|---|---|
| The former standby must have heard. | It may be gone for good, so replacing a dead spare would need the operator's word. |
| The part's host or its former standby must have heard. | The model moves `a` to its neighbour's host, and on to a new standby. The one host that has heard is then restored. |
| Each host reports the parts that it stands by for. | A host can have its version from an export, and never have reported. |

**Cost.** While etcd is down, a host now also waits for `trust-files` if a neighbour's host is down. If only one of a link's earlier hosts
runs, and a lost one is still in the network, its nodes go to a new standby only with `move --force`.

**What remains** is the operator's word: `trust-files`, `move --force`, and taking all but one of a link's hosts out of the network while
they are away. A host that is away looks just like one that is gone. The rule also covers only one restored folder among a link's hosts.
It does not cover a link that is removed and added again on other hosts, and an etcd that loses its data loses the notice.

**Later** this fix was [replaced by a simpler rule](../start-without-etcd.md).

**Test.** tests/takeover/test_starts_without_etcd.py.
