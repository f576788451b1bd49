# A new node that awaited its export kept the processors down

**Found by.** a second independent test of the fixes to secrets and take-over

**How it showed.** A lost host's processors were not taken over after a `link add` with a new node.

**Cause.** Only links' secrets had a date, so the new node's processor secret was missing but not awaited.

**Fix.** That secret has the date of its node's operator.

**Test.** `test_the_processors_only_await_a_new_nodes_secrets` in tests/takeover/test_fitness.py. It caught a first attempt that took a station for a node.
