# Leads that are not settled

Model-run testing raised these. None has a script or a test yet. Each is from reading the code, unless it says that it was seen.

**Standing orders**
- Seen: if the nodes restart while their station is paused, one makes the link refuse newcomers for about 5 s.
- Seen on the virtual cluster: one that was admitted just after messages turned slow missed 20 to 60% of its periods for a minute.
