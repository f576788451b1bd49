# The first orders of each slow spell failed

**Found by.** Model-run testing of admission.

**How it showed.** Messages took 35 ms longer for 1 s in every 6. About four orders failed each time, and all had been
told 0.999.

**Cause.** A delay was believed only after three late heralds. And no chance allowed for a spell that had yet to begin,
however often one had.

**Fix.** A herald is taken to need at least half of the station's round trip, or of the time for which the station has
owed an answer, once that is over 20 ms. That leaves one failure a spell. No service can prevent that one: the order is
acknowledged, and only then do messages turn slow. So link/lead/track_record.py holds the stated chances to what really
happened. Failures beyond the stated risks are a debt of that pair of applications, which the next 64 or so chances make
up for. Beyond a debt of 8, each failure stops their orders for 1.5 s. The record alone was not enough: it refused
half of the orders and still stated too little, at p = 1e-6.

That is only for failures that are the link's doing. At first any failure stopped the orders, for up to 8 s. An
application that was late one time in ten then lost three quarters of them, which random mixes showed as `share_denied`.

**Cost.** Chances are a little lower for a while after two failures. A link that keeps failing over 5% of its
orders refuses at times. An application that fails more than that by its own lateness is still told its confidence. The record is only in the lead's memory.

**Test.** tests/virtual/test_true_chances.py.
