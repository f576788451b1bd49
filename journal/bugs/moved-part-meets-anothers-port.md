# Two networks on one machine could get the same port

**Found by.** Reading the code for what could fail a test by luck. No run has shown it.

**Cause.** A search for free ports reserved each only on the part's own loopback address. A part keeps its port when it moves or is taken over, and another network could have been given that port on the new address. The part then cannot listen.

**Fix.** Every search also reserves its ports on 127.0.0.1, so no two searches in one minute find the same port.

**Cost.** All loopback addresses now share the 16,384 ports that can be given out in a minute. A network that is older than a minute still holds its ports only where it listens.

**Test.** `test_a_network_on_another_loopback_host_gets_no_port_that_a_part_could_bring_there` in tests/runtime/test_setup.py.
