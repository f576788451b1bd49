# Drivers that followed the example of 0.3.0 did not load

**Found by.** Importing every module that the documents and examples of 0.3.0 name.

**Cause.** The example driver imported `entlink.clock`. That module moved to `entlink.system.clock`, and the example changed with it, so no test noticed.

**Fix.** `entlink.clock` is a short name for it, as `entlink.virtual` is for its package. The unchanged driver of 0.3.0 then passes every check of `entlink driver check`.

**Test.** tests/test_clock.py.
