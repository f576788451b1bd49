# A slow name server froze every part at a reload

**Found by.** model-run testing of what entlink assumes of its surroundings

**How it showed.** Orders failed for 5 s a name.

**Cause.** `getaddrinfo` ran on the event loop.

**Fix.** See lost-name-stops-neighbours.md.

**Cost.** None.

**Test.** The same.
