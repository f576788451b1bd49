# A node that kept hanging fired no alert

**Found by.** an independent test of the operator's tools

**How it showed.** A link was up for a seventh of 12 minutes, and nothing fired. A slow disk read as sound in 3 of 160 scrapes, which ended its alert each time. By reading, `Unwatched` missed one dead dashboard of two.

**Cause.** The rules needed an unbroken spell of one cause. A node takes possible waits for a CPU off a sync's time, which probably explains the sound readings. `absent` looks at all targets together.

**Fix.** `LinkUnsteady` goes by the share of time that a link is out of service, whatever the causes, unless another alert already names one. `DiskTrouble` also takes a mean. `Unwatched` judges each target.

**Test.** tests/monitor/test_alerts.py.

**Not chosen.** A mean in each rule would miss causes that take turns.
