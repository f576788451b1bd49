# A network of 0.1.0 with the policy `share` could not start

**Found by.** model-run testing of upgrades

**How it showed.** Every part refused its network file.

**Cause.** The policy was removed in 0.2.0, and nothing stood in for it.

**Fix.** A file that names it is read as naming the default policy.

**Cost.** None.

**Test.** `test_a_network_whose_policy_is_gone_gets_the_default` in tests/runtime/test_revocation.py.
