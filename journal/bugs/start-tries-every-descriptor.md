# On an older kernel, each part's start tried every file descriptor

**Found by.** Reading the code, in model-run testing. We had no such kernel, so the test stands in for it.

**How it would show.** Without `close_range`, which came with Linux 5.9, each start and restart makes one system call for each
descriptor that the limit allows. Half a million took 0.4 s from Python, and a container's limit can be a billion.

**Cause.** A forked part closed the whole range up to the limit, which the supervisor raises as far as it can.

**Fix.** It closes those that `/proc/self/fd` lists.

**Cost.** A call for each open descriptor, of which the supervisor has two for each part.

**Test.** tests/runtime/test_inherited_files.py.
