# A flood took both of a receiver's two places again

**Found by.** The control of a new expected failure.

**How it showed.** With `max_open=2`, a sender that ordered every 4 s beside a flood got 1 of 80 orders. One that ordered twice a second got 32.

**Cause.** [The last place](sender-fills-receiver.md) stopped being kept whenever the receiver had no order. A flood that is held to one place leaves it with none after each order.

**Fix.** Only [the 5 s](one-refusal-takes-a-receivers-place-for-hours.md) end it, as the manual says. Both senders now get all 80, over eight seeds. On real processes, a modest sender got 16 of 17 orders, where it got none of 20.

**Cost.** For those 5 s, a sender cannot fill the last place even after the receiver has been idle.

**Test.** The controls of the first three tests in tests/virtual/test_open_refusals.py.
