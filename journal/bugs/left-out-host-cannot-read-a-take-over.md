# A host that an upgrade left out cannot read the version of a later take-over

**Found by.** a test on real processes

**How it showed.** `upgrade --force` left out a paused host of 0.6.0. Another host, with a recorder or two neighbours, was then taken
over. The paused host woke and kept a lease, but followed no version, and `upgrade --force` failed with "no answer from" it.

**Cause.** 0.6.0 refuses a version with `stores_left_on` or `unserved`, before it looks for an upgrade. The first field was left out
only if such a host had a lease at the take-over, and the second never.

**Fix.** A take-over leaves both out while such a host has a lease. If one wakes later, any warden adds a version without them.
Counting hosts without a lease would be simpler, but one dead host would then switch both fields off until its removal.

**Cost.** What is dropped stays dropped, and those parts behave as in 0.6.0. The recorder does not go back to its store by itself,
and a node that was taken over twice can return only to its last host.

**Test.** tests/takeover/test_rules.py and test_mixed_releases.py.
