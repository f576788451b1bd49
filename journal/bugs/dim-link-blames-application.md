# A dim link blamed the application

**Found by.** Model-run testing of admission.

**How it showed.** Its only application was refused as `over_share`.

**Cause.** The true cause was looked for only after too low a chance.

**Fix.** An order that takes the reserve only because the link is dim is told so.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
