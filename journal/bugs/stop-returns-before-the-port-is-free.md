# `entlink stop` returned while the node still had its port

**Found by.** CI, in about one run of five of a test that takes the port of a stopped node

**How it showed.** `bind` failed with "Address already in use" just after `entlink stop` had exited with 0.

**Cause.** The command waited for the node's lock. The kernel frees a dying process's locks as it closes its files, but its sockets only afterwards.

**Fix.** Every command that ends a node also waits for the end of its process. A process in another container cannot be watched, so there the lock still decides.

**Test.** tests/runtime/test_stopping.py has a process that is slow between the two.
