# `entlink stop` fails on a full disk

**Found by.** An independent test of the fix to [fresh stops](host-start-drops-a-fresh-stop.md).

**How it showed.** The command said "No space left on device", and the node ran on. Release 0.4.0 stops it.

**Cause.** A stop's hold now names the node's life. The empty file had needed no block.

**Fix.** The command writes an empty hold first, and adds the life if there is room.

**Test.** `test_a_node_can_be_stopped_on_a_full_disk`.
