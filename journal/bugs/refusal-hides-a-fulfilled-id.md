# A repeat of a fulfilled ID was refused like a new order

**Found by.** A test on real processes.

**How it showed.** After a power cut, a repeat was refused as `link_down`. The guide said to take a new ID, so the job was billed twice. A waiting repeat was also refused with the reason of the order ahead of it, or with a `link_down` that its silent node had never said.

**Cause.** A refusal did not say whether the node knew the ID to be unused, and the library made refusals up without knowing.

**Fix.** The node sets `id_may_be_in_use` unless it can answer for the ID, and the guide goes by that. A waiting call with its own ID looks that up while it stands in line, and leaves the line if the order exists. It raises `Unanswered` if its node has answered nothing.

**Cost.** A waiting call with its own ID makes one look-up if it stands behind another, and one a second while the node catches up.

**Test.** The first three in tests/client/test_repeated_ids.py.
