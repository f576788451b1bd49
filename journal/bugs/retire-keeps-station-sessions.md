# A station kept the sessions of a retired secret

**Found by.** model-run testing of the operator's tools

**How it showed.** Nodes that knew only the old secrets were still served after `retire`.

**Cause.** Only nodes reset a channel whose secret was withdrawn.

**Fix.** Stations, devices and the simulator use the nodes' `Channel.readdress`.

**Cost.** None.

**Test.** `test_a_station_ends_the_sessions_of_a_retired_secret` in tests/runtime/test_revocation.py.
