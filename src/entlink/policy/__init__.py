"""Which orders a link admits, and the chances that it states for them.

docs/scheduling.md describes the rules. Start at `schedule.py`, and then read `admission.py`.

A *job* is an order, and its *plan* says how its pairs are gathered. Its *risk* is one less its
chance. A job *passes* another if it is queued in front. A flow is *modest* if it asks for no more
than its share, and *light* if it may also use long orders' reserve. *Lone pairs* come one by one.
"""
