# A power cut failed a fulfilled measured order, or voided its pairs

**Found by.** A test on real processes.

**How it showed.** A holder was told `fulfilled` just before a power cut. A repeat of its ID, look-ups and the bill then said `failed`. If the receiver did not return, all the pairs became void instead.

**Cause.** The holder heard `complete` once both memories had the seal. The cut lost the seal and the last acknowledgements, so a new client without a cursor seemed to prove that the order was short.

**Fix.** The seal is synced at both ends first, as in 0.5.0. The other syncs that were put off since then are a brief order's opening, which nobody hears of before its sync, and the openings on tickets, which their books cover.

**Cost.** A measured order takes 8.4 syncs in place of 6.4, 4.5% more bytecodes and two more wake-ups. With syncs of 10 ms a brief one takes 25 to 34 ms, where it took under 20.

**Test.** tests/virtual/test_power_cuts.py cuts the power after each step of six kinds of order, with five fates of their clients. The draw `seals` now has power cuts and successors without cursors, and found this in 19 of 600 seeds.
