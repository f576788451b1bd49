# A brief drain failed admitted measured orders

**Who found it.** The search, in `drains` 500001400. It had been listed as a false alarm of the audit.

**How it showed.** Nine measured orders of 130 ms were admitted at chances over 0.95. A drain began 5 ms later, and all nine failed, while a stored order was still served.

**Cause.** A drain paused every measured order at once, as one that can wait. An order with a near deadline cannot.

**Fix.** Measured orders with deadlines of up to 5 s finish before the link rests, as stored orders do. The audit still tests their chances.
It leaves out only longer orders that a recorded drain held up, since that is the drain's purpose.

**Cost.** Draining a link can take up to 5 s longer.

**Tests.** tests/virtual/test_drained_links.py and tests/audit/test_drains.py.
