# An absent queued key order locked the link

**Found by.** Model-run testing of admission.

**How it showed.** A newcomer was refused while a booking ran ahead.

**Cause.** It stayed in the queue, so no gap was credited. A long measured order is now never queued, and a short one
loses its place with its readers.

**Fix.** The lines of short-holds-starve-key-order.md.

**Cost.** See there.

**Test.** tests/virtual/test_lines.py.
