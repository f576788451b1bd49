# Shortening the hand-over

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
| The node sends a release before it reads the `ack` and `verdict` that came with it | 0.1 ms | A turn in two stages, for 0.0007. |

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
