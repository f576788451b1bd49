# Draining one link

**Problem.** An operator could take a fibre out of service only by stopping a whole node, or by removing the link, which fails its key orders for good.

## Where the drain is kept

Only the last of these was built.

| Option | Why not |
|---|---|
| A file under `holds/`, as for a node | It stays behind in a move, and cannot be written on a host that is down. |
| A flag in the network file | Without etcd it does nothing until an export and a reload. An end with an old file would keep the link drained after the reverse. |
| A fact that the lead publishes | It needs both ends running, and two lost disks forget it. |
| **A count, of which the highest wins** | It is in the network file and on both disks, and the command and the ends tell it to each other. Any one copy is enough. |

An end sends its count before its summary in each session, so an emptied lead with an old file admits nothing first.

## How attempts stop

The link rests in an epoch of its own. A device forgets its rule at `Begin`, and in that epoch gets no new one, so drivers need no change. The two ends
give their devices different nonces. The station then sees no common epoch, as in an outage, and asks for no test pairs. The reverse opens another epoch, which restores every
reservation before any new order is judged. So the policy and the station needed no code for drains.

A rule that stores nothing, within the same epoch, was rejected on reading the sampler. Test pairs take their share of the attempts under any rule.

An epoch needs both ends. An end that cannot reach its peer therefore rests alone, and drops the session, so that the peer's return must bring an epoch.

The price is that a long rest outlasts the link's test pairs. It then refuses orders as `link_noisy` until it has new ones, which is right for a fibre that somebody has worked on.

## The reason

A drained link refuses as `draining` even while it is cut or dark, since that is the work itself. But `link_down` also tells a client that an earlier try
may have been admitted. A repeated order's refusal therefore asks for a verdict in that case.

## Telling planned work from faults

A stopped node cannot say why it stopped, and without etcd its hold is a file on another machine. Its neighbours remember whether it said, while it was drained, that it was stopping or moving. That covers
`stop`, `restart`, `move` and upgrades by machine. At first the drain alone was enough, so a drained node that crashed fired no alert. A farewell can be lost, and so one neighbour that has heard it is enough.

## Evidence

3,000 seeds of `--draw drains`, a quarter of them with workers, broke no promise. `python -m checks.operations` does the same on real processes.
