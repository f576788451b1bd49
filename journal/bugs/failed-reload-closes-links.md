# A failed reload closed links for good

**Found by.** model-run testing of the operator's tools

**How it showed.** A wrong option, a busy driver or a link that moved between stations left links down, under a log line
that said nothing had changed.

**Cause.** Rigs were closed before their successors opened, and the first failure ended the reload.

**Fix.** Each link opens by itself and is tried again, at most 2 s apart. If only its driver or options had changed, it
goes back to the old ones and `reload` fails. A process that can open no link at its start still exits, as a new one may
load a new driver.

**Cost.** None.

**Test.** The first two tests in tests/runtime/test_containment.py.
