# A lost disk hid a minute of refusals

**Found by.** It was a known issue.

**How it showed.** With the store away, a node refused an order and lost its disk up to a minute later. Service levels lacked the refusal, and were `complete`.

**Cause.** The ends exchange their counts of refusals with each mark, and an idle link marks once a minute.

**Fix.** A new refusal makes the link count as busy. A follower asks for the mark.

**Cost.** One mark in 4 to 8 s on a link that only refuses.

**Test.** The last in tests/virtual/test_bills_without_witnesses.py.
