# Taking over from 0.5.0

The fixtures in `tests/upgrade` show that old disks open. They do not show that a user who follows the manual keeps everything, so the real releases were run too. This check was model-run, on three cores of a shared machine.

## Networks of 0.5.0

Each network ran from the wheel of 0.5.0, and the new wheel was installed over it while it ran. There was one host, a hub with two workers, and three hosts with and without etcd. The last three were also upgraded after a kill.
Each had 27 finished orders, and a measured and a standing order with saved cursors. Two more orders had clients of 0.5.0 that stayed connected. Afterwards all nodes lost their disks, and got the backups of 0.5.0.

No order, cursor, unsaved outcome or billed figure was lost. Further runs upgraded with TLS, with the example driver and in the middle of a rotation, and then went back to 0.5.0.
A killed network of each earlier release, from 0.1.0 on, also kept its finished orders and fulfilled its open one.

| What the runs found | What became of it |
|---|---|
| The new library dialled an old node until the deadline, as that node cannot read a `~` in an ID. | It now names the node's release as the cause. |
| `entlink usage` gave the end of a presumed hour as the time of a restart, which could be in the future. | It now gives the whole period. |
| `entlink status` counted the two recorders among each node's clients. | Mended. |
| `entlink reserve` needed the module in C, which a machine for applications may lack. | Mended. |
| With etcd, a standing order that is open during the upgrade makes its hour `presumed` once it ends. | It is in the changelog. An order's record does not note that the hosts vouched for their disks. |
| A rotation that began under 0.5.0 ends well, but leaves the recorders' first secrets. | The manual says so. |

## The scripts of earlier bugs

Of 373 scripts, **367 held**, and none showed that a bug had returned. That figure includes repeats and adapted copies.

- The first run had eight scripts at once on three cores, beside other work, and 322 held. Fifteen of the others held when they ran alone, and two once the example driver was installed.
- The adapted copies give the recorders ports or start them, book no more than the 56% that one order may now have, vouch for a link, or wait longer in their set-up.
- Two report the [same stated behaviour as on 0.4.0](bug-scripts-of-0.4.0.md), and two need the library of 0.1.0.
- Two no longer reach their faults, which are therefore unchecked here. One interrupts an edit at a file name that has changed. The other needs a token that a refused edit now still revokes.

All 373 ran again at acf6d881, seven at once on four busy cores, and 361 held. Three more held alone. The six above did not, as before. These are the other three.

- One needs the simulator's record of a reset within 3 s, which comes after about 8 s, as in 0.5.0. It holds if it waits.
- One wants the files of 20,000 expired refusals gone after 6 s. They now stay until the record stores have confirmed them: they were there after 45 s, and gone after 135 s.
- One never met its moment of a few milliseconds, in two tries. It had held at 5ab01d3d.

`make test` on two cores, at 9cfd826e, passed the first 57% of the tests in 50 minutes. Other runs then filled the disk, so the rest is unchecked there.
