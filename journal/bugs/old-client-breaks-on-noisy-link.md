# A noisy link threw a client of 0.1.0 off its node

**Found by.** Model-run testing of the operator's tools.

**How it showed.** It could decode neither the link's state nor a refusal, and redialled about 80 times.

**Cause.** `noisy` and `link_noisy` were new values of closed sets. See old-receiver-breaks-on-use-within.md.

**Fix.** Such a client is told `overloaded`, with the cause `noisy`. A test counts the reasons and causes, so that no
new one reaches a client of 0.2.0. The one path for `forgotten`, a verdict on a doubted order, is closed.

**Cost.** None.

**Test.** tests/node/test_small_print.py.
