# The open metrics showed that a link had orders

**Found by.** The suite, whose test of the open metrics failed now and then, and model-run review of the changed tests.

**How it showed.** Without the token, a link's measured rate appeared within 12 s if it had an order, and after 30 s if not.

**Cause.** A busy link takes test pairs more often, and its figures come with those.

**Fix.** The measured rate and fidelity need the token. The loss stays open, for alerts.

**A wrong guess.** That the figures change by themselves. We first left them out of the test, which is now as it was.

**Cost.** A scraper without the token loses two series.

**Test.** tests/virtual/test_metrics_without_token.py, and tests/monitor/test_dashboard.py.
