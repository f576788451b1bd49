# A slow name server locked a client out

**Found by.** Model-run testing of what entlink assumes of its surroundings.

**How it showed.** With look-ups of 5 s, a client never connected.

**Cause.** A dial's 3 s included the look-up, and each dial began another.

**Fix.** Only the first look-up is waited for, outside that limit; later ones refresh the addresses in the background.
Each address has its own 3 s, and the one that worked last is tried first, which also mends the lead about an IPv6
address that drops packets.

**Cost.** After a node moves, a client can dial its old address for another second.

**Test.** `test_a_slow_name_server_delays_the_first_dial_and_no_other` in tests/client/test_lifetime.py.
