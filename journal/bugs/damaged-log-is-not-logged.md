# Damage to synced frames was taken for a torn tail

**Found by.** An independent test of the core, on real processes. The review of 0.4.0 found the case of frames with the second mark.

**How it showed.** The second half of a log was zeroed after a clean stop. Hundreds of results were lost, and the node logged nothing. A running node also mended its log without a word.

**Cause.** A start called it damage only if a whole frame with the usual mark followed. Nothing recorded how far the log had reached.

**Fix.** The file `synced` records that, after a sync in each 2 s and at a stop. It is never flushed and is written only after the sync, so it can only say too little. A start that finds less logs the damage.
Frames of format 4's second mark count too. The check of each minute and a damaged usage file are logged.

**Left.** After a kill, damage that takes only the frames of the last 2 s of syncs still looks like a torn tail. After a power cut, `synced` may be older. The peer makes up for both, as before.

**Test.** The tests of reports in tests/storage/test_lost_files.py.
