# An idle link refused a group's counter-offers

**Found by.** An independent test of groups.

**How it showed.** With a hold of a second, an offer stated 0.93, and was then refused as `over_share` at about 0.5.

**Cause.** Every round counted as a long hold against the reserve. With that mended, the offer was refused as `hopeless`: the quote for a free link, a second ahead, met the hold of the group's own first round.

**Fix.** A group's legs count as one hold, and a group with a long hold asks for that quote before it books. A client could then have taken the reserve by keeping every round's set, so a node withholds a further set of a group if that would do so.

An offer still ignores the receiver's `max_open`, since a quote names no receiver. That test also saw an offer of one long round refused at 0.975 for 0.998. On the virtual cluster, all 410 offers to 400 random groups were admitted, so that is not reproduced.

**Cost.** A one-by-one order went 30 bytecodes past its budget.

**Test.** `test_every_counter_offer_is_admitted`, `test_idle_links_admit_the_offers_to_random_groups` and `test_rounds_whose_sets_are_all_kept_leave_the_reserve_free`, in tests/virtual/test_groups.py.
