# Each refusal walked every window

**Found by.** A test on real processes, with 2,100 windows on a link.

**How it showed.** An application that retried a refused `reserve` took 97% of the lead's core, and 2% of the orders on its other link were fulfilled. A refused long order held the lead for 60 ms.

**Cause.** The search for a free time sorted all claims up to eight times, and each counter-offer sorted them again.

**Fix.** The windows' sums are kept by time, and change by one window at a time. A question walks only the orders, and the stretches that are too full (`policy/timeline.py`). An epoch sizes only the windows that have changed, and looks for windows to end only if their highest sum is too high.

**Test.** The tests of costs in tests/virtual/test_calendar_of_windows.py, and tests/virtual/test_work_at_scale.py.
