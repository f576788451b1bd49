# Leads that are not settled

Model-run testing raised these. None has a script or a test yet. Each is from reading the code, unless it says that it was seen.

**Qubits and stations**
- On a noisy link, an order whose memory takes over 5 s to warm may stay refused as `cold`.

**Shares**
- A measured order's record keeps the rank that it was admitted with. One that has since lost its place may get that back when the lead restarts.
- Seen at times: a follower's flood of quotes cost a modest application 10 to 60% of its orders.
- Seen once: after the policy was changed to `wfq`, a key order stood still for 12 s. That policy promises no pace.

**The machine**
- A full copy-on-write disk may give the station SIGBUS, which would count as a kill. We had no such file system to try.

**Clients**
- qlink's `_number("")` would raise on a void without pair IDs.
- `_only_watches` could yield to a living earlier receiver, if the disk lacks the successor's note. One try did not show it.
- Seen: a sole receiver was told `in_doubt`, probably by `_note_reader`.

**Chances**
- Seen in three runs, with no control: on an idle link whose messages take 40 ms, single stored pairs with deadlines of 230, 250 and 260 ms
  were told 0.998 or more, and failed. The script is `checks/open_bugs/stored-chance-omits-a-trip.py` as it was before f419063.
