# `systemctl reload` of one part would succeed though the part kept its old secrets

**Found by.** Model-run testing of the operator's tools, by reading. We had no systemd to run it under.

**Cause.** The units of a single node and station reloaded by a signal, which gets no answer.

**Fix.** They run `entlink reload`, as the unit of a whole machine does.

**Cost.** It reloads every part on the machine.

**Test.** `test_every_unit_reloads_by_the_command_that_fails_if_a_part_has_not` in tests/runtime/test_revocation.py.
