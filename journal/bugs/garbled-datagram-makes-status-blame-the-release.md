# One garbled datagram made `status` blame the release

An independent test of the channel killed a station, and then delivered one of its greetings with a bit of the version flipped. From then on `status` said that the parts ran different releases.

**Cause and fix.** They are those of [the late greeting](late-greeting-keeps-a-serving-link-down-in-status.md). The hint now lapses unless it is repeated, as a part of another release would repeat it.

**Test.** `test_a_garbled_version_is_a_hint_that_lapses` in tests/wire/test_parties.py.
