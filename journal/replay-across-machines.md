# Replaying across machines

The audit compares times from different machines: a delivery on one with a birth on another. Their
wall clocks may be seconds apart and may jump, and any machine may be killed or replaced mid-run.

## Choices

These were settled by reasoning; only the chosen side was built.

- **No driver.** A central process that steers the hosts would be a remote-command channel, and a
  run would die with it. Each host plays its own kit, and the records are merged afterwards.
- **Time zero is agreed, not given.** A wall-clock start time is wrong by as much as the clocks are.
  The first host picks a time on its monotonic clock once all are ready, and the others convert it
  through their quickest recent round trip. Every reply repeats it, so a restarted host learns it
  from anyone.
- **Every host probes every other**, since whichever one served as the reference might be lost.
- **Outside faults are inferred from those probes**, which do not pass through the service. Without
  this, a partition made with a firewall would look to the audit like chances that were overstated.

## Measured

Three hosts on one machine, each in a time namespace 7,777 s from the next, with TLS on, playing
`tidewater --seconds 16 --scale 0.1`. They agreed on time zero to within 35 µs. The widest interval
in any comparison of clocks was 0.73 ms, and it left 10 claimed fidelity bounds undecided.

With `--scale 0.05 --load 2`, and one host's command killed about 4 s into the scenario:

| Then | Violations | Pairs without truth |
|---|---|---|
| Started again 2 s later | 0 | 0 |
| Replaced by an empty one | 0 | 40 |
| Never back | 0 | 198 |

The records of 20 s of the whole `tidewater` compress from 46 MB to 7 MB.
