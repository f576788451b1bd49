# An interrupted restore counted as planned work for good

**Found by.** an independent test of the operator's tools

**How it showed.** After Ctrl-C the node stayed stopped, nothing was printed and no alert could fire. A repeat named its own replaced disk as the way back, although the first run had replaced the real one.

**Cause.** Only a restore that succeeded removed its hold, and the monitor took any hold for an operator's wish.

**Fix.** The command removes its own hold on any exit, and says that it was interrupted. The hold of a killed restore excuses nothing in the folder, in etcd or at the neighbours. A restore names the earlier replaced disks too.

**Test.** The last test of an interrupted restore in tests/runtime/test_backups.py.

**Cost.** With `--now` there is no drain, so the node shows as `down` during the swap.
