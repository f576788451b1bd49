# `drain --undo` from another folder lasted only until a restart

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It said that the node admits orders again. After a restart the node refused them all.

**Cause.** The command removed the kept drain's file from the folder that it was given.

**Fix.** The node removes its own file when it is told to end a drain, and answers with an error if it cannot.

**Cost.** `drain(False)` from Python ends a kept drain too.

**Test.** `test_a_kept_drain_is_ended_from_any_folder` in tests/runtime/test_draining.py.
