# A station's restart raised no event if its lead restarted too

**Found by.** Model-run testing of the monitoring, from reading the code.

**How it showed.** The dashboard listed only the node's restart.

**Cause.** Nothing else was compared between two reports from different runs of a node. And a lead that has just started names
no run of its station, so the one before was forgotten.

**Fix.** The dashboard keeps the last run that each lead has named, and compares it across the lead's restarts.

**Cost.** None.

**Test.** `test_a_stations_restart_is_an_event_though_its_lead_restarts_too` in tests/virtual/test_true_counts.py.
