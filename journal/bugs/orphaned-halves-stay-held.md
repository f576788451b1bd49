# A restarted node's peer kept the orphaned halves

**Found by.** Model-run testing of the link.

**How it showed.** For the rest of a hold of 30 s, `measure` gave bits that were noise, and new orders were refused for
want of qubits.

**Cause.** Each epoch kept every held half, also after the peer's restart.

**Fix.** An end that hears that its peer has restarted drops all its holds, and the lead's policy forgets them. Each
goes at its T, since until then an application may still take a line that the dead node sent. `measure` then gives
`None`.

**Cost.** A half goes even if its partner had been measured before the restart, which this end cannot know. The audit
and the independent check now allow a reset after either node's restart.

**Test.** tests/virtual/test_held_qubits.py, `test_a_restarted_node_s_peer_drops_the_orphans`.
