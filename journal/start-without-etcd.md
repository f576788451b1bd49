# When a host may start without etcd

**The problem.** A host that starts from its own files is safe if those are the latest that it has had, since it then does what a
host does that was cut off from etcd all along. A restored folder breaks that. Its node can serve with a replaced neighbour again, and an ID can be fulfilled twice.

0.4.0 asked the standbys. [The next design](bugs/restored-host-asks-only-a-former-standby.md) also asked the neighbours' hosts, and
kept nodes from moving until two hosts had heard of a new standby. A test found three ways round it, and two outages that it caused.

## No other host's word is enough

The nodes `a` and `b` run on the hosts A and B, and S stands by. Someone takes an image of B's disk.

1. In one run, etcd goes down, and B reboots.
2. In the other, A and S are cut off from the rest. The operator names a new spare, which takes `a` over, and an order is fulfilled. B
   then boots from the image, and reaches only A and S.

B finds the same disk in both runs. A and S have lost etcd in both, and B for a while, and they give the same answers. More hosts on
their side of the cut change nothing. So if B starts in the first run, it starts in the second, and the order is lost. Three things
cannot all hold: a lost standby can be replaced, a rebooted host starts by itself without etcd, and no restored host serves.

## The options

| Option | Result |
|---|---|
| A node goes to a new standby only once earlier hosts have heard of it (c43c313f). | It gives up the first of the three. A host may be gone for good, so the operator needs ways to override it, and each was a hole. It cannot help two hosts that stand by for each other. |
| The folder records the inode and change time of its version, which no copy keeps. | It was ruled out on paper. It gives up the third for disk images and snapshots, which are how machines are usually restored. |
| No host starts without etcd, unless the operator says so. | It is safe, but a mere restart of `entlink up` would wait too, which the two runs do not demand. |
| The machine's memory has the host's last version, and a host starts without etcd only if its folder is that new. | This was chosen. |

The memory is a file in `/dev/shm`. It is removed and written again before any part sees a new version, so it is true or gone. The two
runs look alike exactly when it is gone. [The model](moves_model.py) finds no hole in 880,934 states, and two without `OWN_MEMORY`.

A starting host still asks the standbys, as in 0.4.0. Safety no longer rests on that. It spares a host that was down during an edit from
starting with replaced parts or withdrawn tokens. The notice `untold` in etcd, its module and the wait before a move are gone.

**The cost.** While etcd is down, a host waits for it or for `takeover trust-files` if its machine has booted, if it runs in a new
container, or if it has not yet run this release. 0.4.0 started then, provided that the standbys agreed.

**What remains.** `trust-files` on a restored folder is a false word of the operator. A machine whose memory is put back, or that returns
unbooted after another has served under its name, is like a second running host of that name.

A review found two ways for the note to go stale. An ordinary user could not remove root's note. Each user now has their own, and none counts while another's exists.
Release 0.4.0 leaves the note as it is, and leaves no trace outside the folder, so the steps for going back now delete it. If that is skipped, the note [still does not count](bugs/note-outlasts-going-back.md) for a folder from before the upgrade, or for its backups.
