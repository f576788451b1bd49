# Making the audit quick enough for a long run

**Problem.** Ten minutes of Tidewater, or one minute at ten times its load, are 300,000 orders and
about 9 million records. The first audit took 48 s on them, which is as long as the run itself, and
a 30-minute run has to fit in memory. All figures are single runs of `benchmarks/audit_speed.py`
(300,000 orders, 5.3 million pairs, 1.5 GB) on a 32-core machine that was busy with other work.

**Kept from the start.** The truth is read first, into columns indexed by herald number. Each batch
of the history is checked as it is read, and an order keeps only 8 bytes a pair at each end. Peak
memory was 1.06 GB, and 3.1 GB for three times the record.

| Option | Result |
|---|---|
| One process (65745f2) | 48.4 s; 51.5 s of CPU |
| The cycle collector off | `audit()` fell from 44.9 to 40.1 s of CPU. Kept only in worker processes, where it changes nothing for the caller |
| An inlined fast path for stored batches (d88e780) | 41.8 to 39.8 s of CPU, side by side. Removed: 5% does not pay for stating the fidelity checks twice |
| Four processes, sharded by link (38f20da) | 22.0 s; 67 s of CPU. **Chosen** |
| Eight processes | 24.3 s; 121 s of CPU, since each one decodes both files whole |

**Wrong guesses.** I expected JSON decoding to dominate; the history decodes in 3 to 4 s. I then
blamed function calls, which the fast path mostly removed, to little effect. The profile is flat.

NumPy computed the Poisson-binomial tail at first. Audits then used about 3 s more CPU time than
wall time, which I put down to its thread pool. The tail is three lines of plain Python.
