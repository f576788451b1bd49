# `status` on the lead's host missed its follower's drain

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It said `ok` and `idle`, while the lead refused every order as `draining`.

**Cause.** It looked only at whether the nodes that it could ask were draining.

**Fix.** Each end reports why it would refuse any order. The follower's host is [told too](follower-misses-leads-drain.md).

**Cost.** One more field in a report.

**Test.** `test_the_lead_alone_can_say_what_stops_its_follower` in tests/virtual/test_disk_trouble.py.
