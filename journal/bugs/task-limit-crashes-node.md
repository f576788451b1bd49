# A node crashed at a limit on threads

**How it showed.** At a limit such as `TasksMax`, nodes said that they were ready, and crashed about six times under 12 orders.

**Cause.** A node starts its thread for syncs at first use, and did not expect that to fail.

**Fix.** A node with no such thread syncs on its own, as it already did on a quick disk. It says so once, and tries for the thread
again at each sync. Starting the thread at once would have cost every idle node a task, and turned the limit into a node that cannot start.

**Test.** tests/runtime/test_linux.py.
