# `driver check` passed ten faulty drivers

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It said "All passed" of drivers that reversed a set's labels, corrected after acting, kept only a
set's first half or ran their timers fast. On a running network half the pairs then belied their labels, or were reset
within the hold.

**Cause.** The checks used one half and one action at a time, looked at a timer only after its time, and left out
weights, the count of attempts and expiring test pairs.

**Fix.** New checks cover sets, a correction with a measurement and with a repeat, timers just before their time,
`Kept`, restarts, weights, the rate that the station reckons, and expiring halves. All ten planted mistakes are now
named.

**Cost.** The check takes about 3 s longer.

**Test.** tests/drivers/test_conformance.py has eleven more faulty drivers. Timers that run fast are not among them, as
a slow machine can look too late to tell.
