# A group's counter-offer needed more places than a receiver had

**Found by.** An independent test of groups.

**How it showed.** The offer was refused as `over_receiver_limit`.

**Cause.** A quote names no receiver.

**Fix.** `get_receiver` says how many places are free, and an offer counts only so many rounds. Giving all of a group's legs one place would have weakened `max_open`.

**Test.** `test_an_offer_allows_for_the_receivers_places`.
