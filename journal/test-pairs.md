# Test pairs

With a true fidelity of 0.80 on a link calibrated at 0.97, every order was fulfilled with bounds of
0.96. The aim was to catch that on a link of 200 pairs a second in 60 s at the median and 150 s in 99% of
runs, with under one false alarm in a link's year, for 0.5% of a busy link and 5% of the metro's CPU.
The results are in [physics.md](../docs/physics.md#test-pairs).

## What is possible

The error rate goes from 2.0% to 13.3%. A new pair then gives 0.146 of evidence on average, as the
logarithm of a likelihood ratio. A year has a million periods of 30 s, so the alarm needs
ln(10⁶) + 1.5 = 15.4, or 105 pairs. At 0.5% of the link that is 105 s: **an even rate cannot meet the aim**
where nothing expires. A pair that expired at 0.9 has a base rate of 6.7%, and gives under half as much.

## The design

- **Two speeds.** A healthy link gathers 3.5 of evidence a period. At 2.5 against the calibration it is
  suspect, and takes samples worth 14 each, at up to 5% of the link, from a budget that it has saved.
- **In bulk.** A sample is one command to each device and one answer, for all its pairs. The simulator
  draws it at its end. The metro takes about 25 samples a second.
- **Spans, not a cumulative sum.** A sum is tuned to one size of fall, and gives no bound. The meter
  tests up to 26 spans of the latest samples, which also date the change.
- **The loss is an upper bound,** at an evidence of 14. The likeliest loss is too low half the time,
  and the bounds would then be false.
- **A new loss opens an epoch.** Both ends then agree on it, it is on both disks, and every order is planned
  again by code that restarts already test. That costs the spare pairs, so the loss moves in steps of 0.03 or more.
- **The lead reminds a restarted station,** which would otherwise serve the link as good for another minute.
- **The latest epoch's loss is kept in checkpoints and catch-ups,** and a restarted lead starts from it. With it go the measured
  fidelity, which recovery is tested against, the station's run, which may know better by now, and the calibration, which may have been corrected.

## Cost

From `benchmarks/order_cost.py`, on a link of 200 pairs a second, which takes a sample every 30 s:

| | Bytecodes: service | Simulator | Turns | Datagrams |
|---|---|---|---|---|
| A sample, cold memory | 4,600 | 12,400 | 12.9 | 17 |
| A sample, warm memory | 5,000 | 23,600 | 13.9 | 19 |
| For scale, one set of 8 | 29,900 | 7,300 | 20.8 | 30 |

Counted with `virtual/cost.py` over whole virtual replays, 9ef2a0e against 5c2c770:

| | Bytecodes | Turns | Datagrams |
|---|---|---|---|
| `tidewater`, 60 links, 150 s | +3.9% | +2.3% | +3.2% |
| `tidewater-serial`, the same | +0.7% | +0.2% | +0.1% |
| `overload`, 2 links, 60 s | +1.6% | +0.6% | +0.7% |

Orders fulfilled, on one virtual seed each, changed by −0.1 to +0.2% in all ten reference scenarios. The metros
and `storm` were at a tenth of their size.

Tests took 0.27% of the attempts of a link that gathers sets without a break, 0.46% of one that measures, and 1.3% of one that is calibrated at 0.8. On a nearly full memory they are up to half of what it makes, and 90% just before its tests run out.

## The stated loss

After a fall of 0.17, the median loss is stated as 0.32 to 0.46 at first, and as 0.26 a minute later. In that minute it was never below 0.22. A link whose tests have run out states the greatest loss, 0.75.
A link of over 200 pairs a second must notice as much sooner, so it tests more once half of that time has passed. At 3,000 pairs a second, the longest of 900 falls took 7.7 s.

The station lets its tests run out by itself too, so it binds no pair that a dead or cut-off lead had planned for a better link. Its machine keeps the time of the link's first run, in case both disks are lost.
After that machine's reboot, a lead that kept running knows the tests' age. A follower that did can show that they are recent enough, if they found no loss. New tests take about 85 pairs.

## What went wrong

- **A full memory makes no test pairs.** After orders with a low minimum, a warm memory stayed full of
  pairs too old to test, and the link stayed `noisy` long after it had recovered (2 of 1,500 seeds). Such a memory is
  no longer kept warm. The price is that a set which needs one is refused.
- **The simulator skipped idle time, and the share with it.** A sample of 54 pairs had 10 (1 of 1,500 seeds).
  Idle time is now played while a share is taken.
- **A noisy link paused between samples,** however few pairs they had brought. With only stale pairs
  expiring, recovery came too late (1 of 3,000 later seeds). It now pauses only after a full sample.
- **A lucky run hid a slow application.** The changed random streams failed a test of applications that
  are late a quarter of the time. It had failed on 18 of 80 seeds before, whenever the latest 32
  hand-overs were quick. Holding the estimate while one slow sample remained left 10 of 80. Letting it
  fall far only if the latest 96 agree left none, and no failed order in 3,873.
- **False alarms first counted 13 in 12 years.** The benchmark cleared the loss after an alarm but kept the
  evidence, which raised it again. With a new meter after each, the same seeds give one.

## Limits

- The audit excuses a standstill on a noisy link for orders within 0.25 of its true fidelity, since the first
  loss is stated about that much too high.
- False alarms are counted on the meter alone. A year of the whole service would take days.
- Noise that is not depolarising would be averaged over X, Y and Z, which still gives the fidelity.
- The audit first began the 150 s again at each restart of the station, and left out all time at over 1% loss. Either
  excused poor pairs without end. With one allowance, 5 of the 778 noisy seeds below 10,000 failed (378, 1875, 4709, 5768, 6597).
  Each restarts the station and the lead together, and a restarted lead did not yet read the loss back from its disk.
