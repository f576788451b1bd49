# A stalled disk froze its node at the line that reported it

**Found by** an independent test of the fix for hung disks.

**How it showed.** With `logs/` on the stalled disk too, the node answered nothing, and its peer did not name the disk.

**Cause.** The event loop's own thread wrote each log line.

**Fix.** `FileRelay` has a thread write the lines, also when standard error is a file. At most 1,000 wait, and `dropped_lines` counts the rest. The caller waits for up to 50 ms, once for each stall.

The standard library's `QueueListener` was ruled out by reading, and not tried. Its lasting thread would stop the sharing of pages, would be running when a hub forks, and would lose the lines just before a kill. The cost is one thread start for each line, which was not measured. A process that can start no thread writes the line itself.

**Test.** `test_a_stalled_file_holds_nobody_up_and_its_queue_is_bounded`.
