# `reload` failed if a link's old station answered a few seconds late

**Found by.** Model-run testing of [an earlier fix](reload-fails-when-link-changes-station.md).

**How it showed.** The old station was paused for 3 s of the reload. The command exited 2, and the link then served.

**Cause.** The new station failed for as long as the old one had the link, and the pause between its starts grew. The command
gave it one more second, in which it was not started again, and reported the old failure.

**Fix.** Once the running parts have answered, the command asks the supervisors to reload again if a part has yet to start.
A reload starts failed parts at once, and now also resets their pauses.

**Cost.** A part that fails for good is tried about eight more times after each reload.

**Test.** `test_a_new_station_is_soon_tried_again_however_late_the_old_one_answers` in tests/runtime/test_moved_links.py.
