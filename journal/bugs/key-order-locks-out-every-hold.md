# A key order locked out every long hold

**Found by.** Model-run testing of the fixes to admission.

**How it showed.** Beside one, nobody could hold one qubit of four for a second.

**Cause.** A new check took each hold to last for ever, and also kept a part of the slowed link free.

**Fix.** It is gone. The check that holds leave bookings within their slack covers long ones too.

**Cost.** None.

**Test.** tests/virtual/test_lines.py.
