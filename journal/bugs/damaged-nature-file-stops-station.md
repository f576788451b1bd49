# One link's damaged file kept its whole station down

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** One flipped bit in the header of a nature file kept every link of that process down.

**Cause.** A link that could not open ended the process, and any unknown header counted as another version.

**Fix.** See failed-reload-closes-links.md: only that link waits, and the log says why.
A header that names no other version is mended.

**Cost.** None.

**Test.** `test_a_link_that_cannot_open_keeps_no_other_down_and_is_tried_again` in tests/runtime/test_containment.py.
