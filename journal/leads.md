# Leads that are not settled

Model-run testing raised these. None has a script or a test yet. Each is from reading the code, unless it says that it was seen.

**Qubits and stations**
- On a noisy link, an order whose memory takes over 5 s to warm may stay refused as `cold`.

**Shares**
- A measured order's record keeps the rank that it was admitted with. One that has since lost its place may get that back when the lead restarts.
- Seen at times: a follower's flood of quotes cost a modest application 10 to 60% of its orders.
- Seen once: after the policy was changed to `wfq`, a key order stood still for 12 s. That policy promises no pace.

**Clients**

**Standing orders**
- Seen: if the nodes restart while their station is paused, one makes the link refuse newcomers for about 5 s.
- Seen on the virtual cluster: one that was admitted just after messages turned slow missed 20 to 60% of its periods for a minute.
