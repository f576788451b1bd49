# Small orders that went before its turns broke a standing order's share

**Found by.** Random mixes, seed 50425 of benchmarks/policy/lines.py.

**How it showed.** A standing order of 10 pairs was told 0.99, and missed 10 of 39 periods beside 30 single pairs a
second.

**Cause.** Each of those was forecast to cost it almost nothing, and 400 went first. With none going first it kept its
share. Nothing checked the forecast against the periods that it really missed.

**Fix.** Nobody goes before the turns while any standing order has really missed more than its share allows.

**Cost.** After a miss, newcomers have only the gaps until it is made up for. That takes about 100 periods at a share of
0.99.

**Test.** tests/virtual/test_lines.py, with that seed.
