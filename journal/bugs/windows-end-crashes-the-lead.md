# A window's end crashed the lead

**Found by.** A test on real processes.

**How it showed.** A node exited with `min() arg is an empty sequence` if a link's only open window ended while another was reserved or cancelled. Any application could cause that within a second.

**Cause.** The policy read the wall clock whenever it needed it, so one judgement could see a window both open and over. Only some steps of planning were guarded against exceptions, and that guard failed the admitted order whose step had raised.

**Fix.** The policy reads no clock. The lead's `Guard` reads the wall clock once in a turn, and runs every step of planning. A defect refuses the request that met it, and has the schedule rebuilt, at most four times a second for admitted orders. An order that cannot be put back asks again every 250 ms.

**Cost.** One more call for each step of planning.

**Test.** tests/virtual/test_planning.py.
