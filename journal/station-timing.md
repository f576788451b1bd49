# Keeping the station's waking out of the physics

## The problem

Each 0.15 ms from a set's last photon to its qubits' next attempt costs `overload` 0.001
([hand-over.md](hand-over.md)). Two parts of that time were the simulator's, and hardware would have
neither. In real processes on a 32-core virtual machine:

- A station's timer fired 90 µs late. It then took 130 to 250 µs to work out the pairs, record the
  truth, save nature and seal the herald.
- A release took effect when the station read it, 140 µs after its sender began to send. One that
  lay behind another waited up to 130 µs more.

## Options

`overload --scale 0.25` for 12 s, two runs of each side by side, in mirrored order. Means, in ms:

| | Photon to both applications | End of the hold to both qubits free | Both together |
|---|---|---|---|
| Before | 2.31, 2.20 | 0.75, 0.69 | 3.06, 2.90 |
| Work the herald out ahead | 2.14, 2.11 | 0.71, 0.71 | 2.84, 2.81 |
| **And apply a command as of its arrival** (658d2b5) | 2.08, 2.07 | 0.63, 0.62 | 2.71, 2.69 |

A later comparison gave 3.00 and 2.93 before, and 2.71 and 2.68 after. On `tidewater --scale 0.12`
the median hand-over fell from 2.55 to 2.28 ms.

## Working ahead

The simulator knows when its next herald is due. The host wakes early, runs the link to that time,
and spins until it comes. It reads nothing meanwhile, so no datagram can leave early, and the core
needs no notion of running ahead.

The head start adapts, as the work takes twice as long cold as warm. It grows by a step when the herald
is late and shrinks by a quarter of each wait, which bounds the mean spin at four steps even on a
starved machine ([the step's size](lazy-simulator.md#a-heralds-lateness)). A second sleep in place of the spin was not built: waking takes longer than the usual wait.

`simulator_late_ms` now has a median of 0. It still shows a station that wakes after a herald's time.

## The time of arrival

The kernel stamps each datagram, and nature acts as of that stamp. The stamp is on the wall clock,
which may jump. At first one that seemed over 1 ms old was ignored, but a late process could then reset a
half whose `Keep` had come in time. So the port detects jumps. The channel keeps the time of reading:
the bounds on the link's clock, on which fidelity rests, never depend on a stamp.

It has a price. With `recvmsg`, stations took 0.111 cores against 0.104, which is 1.3% of the service,
for 0.09 ms. We took it because `overload` is the main number. `SIOCGSTAMPNS` after a plain read costs
more: 53 µs cold, against 42.

The sender's own stamp is in every datagram, and would have been free. But it is read before the
datagram is sealed, so a release could have taken effect before it was sent.
