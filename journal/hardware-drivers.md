# Hardware drivers as plug-ins

A driver implements the two interfaces that the simulator already had, plus a clock and a `poll`. Each part
has its own process and address, and a device has its own secret, so a station cannot read outcomes.

| Option | Why not |
|---|---|
| Let a driver speak the wire protocol | Every lab would need the channel and the station's binding rule, on which promise 1 rests. |
| Split the simulator into three polled drivers | It would lose its lazy time and its head start. On one link of 200 pairs a second, the polled example takes 0.45 cores and the simulator 0.016. So the simulator is loaded as any driver is, but opens a whole link. |
| Register the simulator as an entry point | Every start would search the installed packages. Its name is in a table that is read first. |
| Make the example a wrapper around the simulator | It would not show that the interfaces are enough. |
| Test a driver by calling its methods | The simulator could not take that test, and so nothing would check the test itself. It speaks to the parts as nodes do. |

On that link (20 qubits, pairs that last 60 ms), 150 sensing orders were placed 100 ms after each other's
end. The example fulfilled 147 with a median wait of 17.7 ms, and the simulator 150 with 16.7 ms.

## What separate parts showed

- The simulator sends a sample's results only once the station has asked for its labels. A real device cannot
  know when that is, and the station drops results that come sooner. So a driver ends each sample at its
  `until`, and a late station serves what is due before it reads a message. Keeping early results in
  `Sampler.take` would lift that rule.
- A simulated device obeys a command as of its arrival, so its node allows only 0.1 ms. A driver's device
  gets the allowance of a remote one, even on the node's machine.

## Checking the test

`tests/support/faulty_drivers.py` has 17 drivers with one mistake each. The first check of repeated operations
repeated a quarter turn, which spoils only half of 18 pairs, and luck could hide that. It now repeats a half
turn, which spoils them all.
