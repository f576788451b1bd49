# A healthy link refused every order as `link_down`

**Found by.** Reading the code, in model-run testing of the outcomes. A scan of pauses on the virtual cluster then showed it.

**How it showed.** The follower was paused for 0.3 s just as an epoch opened. The lead refused orders from then on.

**Cause.** On waking, the follower read the lead's message before the station's answer, and told the lead that the station
was silent. Its end had not seen that silence begin, and so did not report that it was over.

**Fix.** The follower notes what it has told the lead, and any change from that is reported.

**Cost.** None.

**Test.** tests/virtual/test_paused_follower.py.
