# Groups stay refused for `delay`

**Found by.** The developer who ran [0.4.0's GHZ example](last-releases-ghz-example-hangs.md) on three cores of a loaded machine.

**How it showed.** After some 25 groups of 3 × 4 pairs, every further one was refused for `delay`, until the run was stopped 30 s later. One run ended with `hopeless`. Each leg was admitted with a chance near 0.6, where it had had 0.98.
Before that example's fix, a similar loop had 262 of 700 groups refused, for causes that were not recorded. With that fix's extra quotes switched off, 257 of 400 were refused for `delay`.

**Cause.** It has not been traced. A leg has the confidence 0, so no node refuses it, and only a refusal makes a node time its delays again. The search for counter-offers after each refusal may also keep the hub's node slow.

**Still open.** No fix has been tried, and no test shows it yet.
