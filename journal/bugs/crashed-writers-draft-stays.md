# A crashed writer's draft stayed for good

**Found by.** a reading of the code

**How it showed.** A process that was killed while it wrote a file left its draft, which may hold secrets.

**Cause.** Each writer has its own draft, and only an edit removed them. No edit runs on a host, and none looked in `versions/` or `takeover/`.

**Fix.** Every edit, start and reload removes the drafts whose writing thread has ended.

**Test.** `test_a_start_removes_the_drafts_of_crashed_writers` in tests/runtime/test_moved_nodes.py.
