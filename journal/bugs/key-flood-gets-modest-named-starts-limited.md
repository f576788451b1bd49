# A flood of keys got modest named starts limited

**Found by:** An independent test of the change to sharing.

**How it showed:** An application that used 8% of a link had half of its sets refused as `over_share`, beside one that had 80%.

**Cause:** Bookings and standing orders never count in what a flow asks for, so their flood was taken for a modest flow that had been kept out.

**Fix:** No flow is blamed for one whose bookings and standing orders, with the refused one, exceed its share.

**Test:** `test_a_flood_of_keys_gets_no_named_start_limited` in tests/virtual/test_modest_named_starts.py. [The design note](../denied-time.md#limiting-only-as-far-as-needed) has the figures and what failed.
