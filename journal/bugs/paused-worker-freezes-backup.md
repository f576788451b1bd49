# A backup stopped a whole hub while one worker was paused

**Found by.** A test of real processes against the manual.

**How it showed.** `entlink backup --timeout 3` gave up, but no link of the hub served until the paused worker ran again.

**Cause.** The foreman told its workers to stand still for a day, and then waited for all their answers.

**Fix.** The workers get the command's own limit. A copy counts only if it ended within that limit on the foreman's clock, which started first.

**Cost.** None.

**Test.** tests/runtime/test_workers.py.
