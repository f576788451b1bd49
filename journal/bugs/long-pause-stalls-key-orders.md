# Key orders stood still after a long pause of the lead

**Found by.** Model-run testing of the link.

**How it showed.** After a pause of 35 s the link served, but the receiver of 90 key orders got neither outcomes nor a
`lost` report.

**Cause.** The follower keeps 4,096 batches of outcomes whose commits have not come, and drops the oldest. It then
awaited the dropped ones for ever. A driver's own queue can drop batches in the same way, so remembering what the node
dropped would not have been enough.

**Fix.** A batch that is still awaited at housekeeping makes the node probe its device. If the device answers and the
batch has not come by the next round, its pairs are reported lost, and so made up. While the device is silent nothing is
given up.

**Cost.** The order waits up to 4 s before it goes on.

**Test.** tests/virtual/test_dropped_outcomes.py.
