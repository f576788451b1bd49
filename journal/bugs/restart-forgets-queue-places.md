# A restart forgot who had the queue's places

**Found by.** Model-run testing of admission.

**How it showed.** One application took 127 of 128 places over three restarts.

**Cause.** Each restored order was counted as a flow of its own.

**Fix.** Restored orders are counted with their flow.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
