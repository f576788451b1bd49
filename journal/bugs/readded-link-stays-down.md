# A link that was removed and added stayed down

**Found by.** model-run testing of the operator's tools

**How it showed.** `reload` exited 0, and the station listened at its old port.

**Cause.** The new station took the old one's name with another port, and a running station refused a new address.

**Fix.** A station or device moves its socket at a reload.

**Cost.** None.

**Test.** `test_a_station_follows_its_name_to_another_port` in tests/runtime/test_containment.py.
