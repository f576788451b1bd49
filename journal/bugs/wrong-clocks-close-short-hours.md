# Wrong clocks made short hours complete

**Found by.** Tests on real processes with injected clocks.

**How it showed.** After all clocks had been a day ahead for seconds, a later hour had 20 of 100 orders and was `complete`. So was a lost hour at a recorder whose clock was a day behind. One whose clock was 400 days ahead left a removed link `incomplete` for all that time.

**Cause.** Spans only ever added up, so time that a wrong clock had counted stayed counted. A span that the store had cut at its own clock still passed for proof. And the end of a link whose nodes had left was dated by the recorder's clock alone.

**Fix.** Spans that lie in the future by both the store's clock and the link's next span are taken back, from the leap that added them, and a twin cannot bring them back. Until that next span, such time is `unverified`. A span that begins after the cut is no proof. The other links' spans bound the end of an orphaned link.

**Cost.** A link whose nodes have both left stays `unverified` until another link is heard, if the network has any. A link that falls silent within an hour of a leap, which a store's own outage makes too, is `unverified` from that leap until it is heard again.

**Test.** The last three in tests/virtual/test_wall_clocks.py.
