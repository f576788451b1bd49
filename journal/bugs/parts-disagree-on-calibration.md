# A link served while its parts had different calibrations

**Found by.** Model-run testing of the link.

**How it showed.** Between two machines' reloads, one end stated 0.96 for pairs of 0.80. If only the station had the new
value, both did, and test pairs raised no alarm.

**Cause.** No message named the calibration.

**Fix.** A station or a device names its calibration, by a digest, in each greeting. A node counts hardware with another
one as not ready, and logs that. So an epoch makes pairs only if both ends agree with the station and with their
devices. The name is in the handshake because a part's calibration never changes within a session, so no message can be
read against the wrong one.

**Cost.** The link is down from the first part's reload until the last. A greeting is 8 bytes longer.

**Test.** tests/virtual/test_new_calibration.py, `test_a_link_serves_only_while_its_parts_agree`.
