# The usage of 0.5.0 was lost with two disks in turn

**Found by.** A test on real processes.

**How it showed.** After an upgrade, and before any recorder ran, each end of a link lost its disk, and caught up before the other did. All that 0.5.0 had counted was gone.

**Cause.** The conversion turns the counters into notes in each end's own archive, and a catch-up copies only orders.

**Fix.** In each session, an end that still keeps such notes names them, and its peer fetches those that it lacks (`link/usage/old_notes.py`). The peer pins them as the conversion does, and they follow their link to its worker. Putting them into the link's log would have been simpler, but every checkpoint would then rewrite months of usage.

**Cost.** Until the stores have the notes, a node reads its pinned files once after each start, and keeps the notes in memory. The copy is whole a few seconds after the catch-up.

**Test.** tests/upgrade/test_old_usage.py.
