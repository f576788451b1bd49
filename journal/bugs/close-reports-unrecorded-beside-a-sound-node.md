# `close` left reports unrecorded beside a sound node

**Found by.** An independent test of groups.

**How it showed.** Of the closes during a group, 13 to 27% returned a list and warned, within 71 ms.

**Cause.** A verdict that waits for its order's admission puts the link `behind` for a moment. The client asked only once.

**Fix.** A closed client tells such a link again, at doubling intervals, for 0.3 s or while it has a verdict unrecorded. The first attempt went on for the whole second, which held up every close beside a link whose peer is away.

**Cost.** A close beside such a link takes about 0.3 s longer.

**Test.** `test_it_tells_a_link_again_that_was_behind_for_a_moment` in tests/client/test_unrecorded.py.
