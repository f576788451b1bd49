# A report said nothing of loss, delay or a dim link

**Found by.** Model-run testing of the monitoring.

**How it showed.** None of the injected faults was named.

**Cause.** Only outages were kept.

**Fix.** The others are `impairments`, in the JSON, the summary and the page.

**Cost.** None.

**Test.** `test_every_fault_is_listed` in tests/bench/test_one_story.py.
