# A copy of `data/` was not enough to go back to 0.3.0

**Found by.** Following the changelog's upgrade steps, and then starting 0.3.0 again.

**Cause.** `entlink up` adds the processors to `network.json`, and 0.3.0 refuses a file with a field that it does not know. The steps said to copy only `data/`.

**Fix.** They now say to copy the whole folder. A network of three hosts went back from such copies, and its open orders were fulfilled.
