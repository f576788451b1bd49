# Shortening the hand-over

*This describes the hand-over after a commit, which [grants](grant-or-direct.md) have replaced. Commit c0a837b has that code.*

## The problem

Each millisecond between a set's last photon and its qubits' return, the hold aside, costs 0.007 of a
link's capacity. On `overload` at a2db86f that time was 3.6 ms on average: 2.8 to hand over, and 0.8 from
the end of the hold until both qubits were free. We stamped each step inside real processes, on a quiet
32-core virtual machine. Medians, in µs:

| Step | Time | Of which |
|---|---|---|
| Station: the success, until its herald is sent | 300 | 90 for a late timer, 50 of fibre |
| Lead: herald to commit | 640 | 130 to wake, 100 to read, 270 to plan and commit |
| Follower: commit to `Synced` | 850 | 450 for the sync |
| Lead: `Synced` to the application's line | 275 | |
| Client | 250 | |

A planner's decision takes 20 µs in a loop, and took 140 here. Code on this machine is cold again after a
few milliseconds ([cold-turns.md](cold-turns.md)), so only running less of it on the path helps.

## Options

Runs of 20 s side by side, unless marked as from the link model.

| Option | Effect | Verdict |
|---|---|---|
| **Foregone commits** (abb173e): each decision says which halves would complete the first order, and the lead then commits without asking. Its datagram goes before the station's. | hand-over p50 2.46 to 2.32 ms | kept |
| **Sync an admission at both ends at once** (2b27317) | answer p50 3.31 to 2.83 ms; no change in CPU | kept, and undoes a choice in [wake-ups.md](wake-ups.md) |
| Confine the service to 4, 6 or 8 cores, to keep it warm | hand-over p50 3.3, 3.0 and 2.5 ms against 2.3, run in turn | rejected |
| A waiting list (7809ad6), in the model: see below | +0.009 | rejected |

I expected 240 µs from foregone commits, and got 140.

These were priced from the table above, and not built.

| Option | Would save | Why not |
|---|---|---|
| The station announces a set to both ends, under a rule agreed before, and both sync it at once | 0.45 ms, or 0.004 | The lead's drops and reorderings would race with the station, and need a second kind of agreement. |
| Hand over once one disk has the commit and the other end has it in memory | 0.4 ms | A power cut at one end and a lost disk at the other would break promise 1. |
| The application orders its release ahead, and the device times it | 0.3 to 0.6 ms | It helps only an application that does nothing with its qubits, such as a benchmark's. |
| The node sends a release before it reads the `ack` and `verdict` that came with it | 0.1 ms | A turn in two stages, for 0.0007. It was worth more, and was [built later](#sending-before-the-bookkeeping). |

## A waiting list

An order that would be refused waits for its chance to rise, until the next order arrives or a limit
passes. An earlier try ([scheduling.md](scheduling.md)) stopped at 50 ms, and I thought that a longer wait
would fill nearly every gap, as a chance that is watched for long enough reaches 0.95 about as often as it says.
Two seeds of 400 s at 1.5× load, with a hand-over of 2 ms:

| Longest wait; chance needed meanwhile | Goodput | Kept | Answers delayed | Answer p99 |
|---|---|---|---|---|
| None | 0.923 | 99.0% | | |
| 50 ms; 0.97 | 0.931 | 98.5% | 43% | 50 ms |
| 100 ms; 0.95 | 0.937 | 98.4% | 49% | 100 ms |
| 100 ms; 0.99 | 0.931 | 98.8% | 40% | 100 ms |
| 140 ms; 0.99 | 0.932 | 98.9% | 39% | 113 ms |

An order that has waited through a gap has too little time left for its own pairs. The list would not
reach 0.95, and would make refusals twenty times slower.

## Sending before the bookkeeping

A second trace stamped every wake-up, message and system call. At each step, the message that the next
process needed existed 50 to 300 µs before it left, while the node noted holds, reviewed the order and
worked out its timers. Medians in µs, from one pair of traced runs side by side:

| Step | Before | After |
|---|---|---|
| Last photon, until the lead has read its herald | 294 | 257 (unchanged code) |
| The lead makes the commit | 72 | 65 |
| Until the follower has read it | 438 | 242 |
| Until the follower's `fdatasync` returns | 567 | 498 |
| Until the later node writes to its application | 386 | 275 |
| Until that application has the pairs | 198 | 181 |
| End of the hold, until a release that came with a verdict reaches the device | 564 | 302 |

Once warm, a link never waited for a plan: its plan has no limit, so neither a commit nor a release needs
an arm. In the first second or two of a run, before that, links stood idle between orders. Applications began
a release 10 to 40 µs after their hold's end, on average.

Each option ran beside its control, 4 or 8 times, as `overload --scale 0.125 --seconds 10`. Other work kept
the machine at a load of 20 to 40, so differences under 0.05 ms are noise. *Away* is the mean time from the last
photon until both ends' qubits are free, less the hold.

| Option | Away | Verdict |
|---|---|---|
| **Send a stored commit, and a release, as soon as each exists** | −0.26 ms | kept (9590ef2) |
| **Write the pairs before reviewing the order** | −0.23 ms | kept (9590ef2) |
| **Send `Synced` before anything else after a sync** | −0.15 ms, of which half may be noise | kept (9590ef2) |
| **Start the frame's write before noting the holds** | −0.09 ms | kept (41bc005) |
| Poll for up to 0.4 ms for the peer's `Synced` (ae7a15a) | +0.07 ms | rejected: only the lead waits, and the follower is as late |
| Log a commit before applying it, skip the follower's review of it, convert one birth time in place of eight, and send a release before forgetting its pairs | +0.01 ms | rejected; a few lines each, not committed |
| No write buffer in the client | none | I thought that uvloop put writes off until the end of its turn. It does not |
| The interpreter's code in huge pages | not run | A cold function took 189 to 207 µs, against 172 to 191 |

Over twelve pairs of runs, all that was kept took the hand-over's median from 2.07 to 1.70 ms, and the time
away from 2.83 to 2.26 ms, with no more CPU. That is less than the rows add up to, and should be worth 0.004 of
capacity; runs this short cannot show it. On `tidewater --scale 0.12` the median fell by 0.15 to 0.25 ms. Its p99
was lost in the machine's noise, and its CPU was within 3%.

The core now calls its host in the middle of a turn (`node/express.py`). A turn in two stages would have kept it
free of callbacks, but each of the four places would have had to park its work and pick it up again. The virtual
host holds such output back until the turn's own, so the seed search still strikes between a check and its send.

These were priced from the new trace, and not built.

| Option | Would save | Why not |
|---|---|---|
| The station heralds a set to both ends, and the follower writes a copy that the commit confirms | under 0.2 ms | The lead's own sync ends only 0.1 ms before the follower's, and would become the limit. The follower must still read the commit. |
| Frames on pages of their own, mapped and dirtied ahead, to spare each sync the inode | 0.1 ms | A new format, and a failing disk would raise `SIGBUS` in place of an error. A journalling file system should not write the inode anyway. |
| The client's margin at 1.5 ms, not 4 | 0.002 of capacity | Only its timer keeps promise 3 when its node is dead. In one run of 15 s, the applications' timers were over 1 ms late 40 times, and once 2.7 ms. |

What is left of 2.2 ms: six wake-ups of 55 to 145 µs each, 0.4 ms for the disk, and about 1 ms of cold Python
in pieces of under 0.1 ms.
