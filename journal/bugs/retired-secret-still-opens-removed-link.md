# A link that was removed during a rotation kept its old secret

**Found by.** an independent test of the operator's tools, and a reading of the code at about the same time

**How it showed.** A node with its secrets from before the rotation was sent the removed link's orders.

**Cause.** With etcd, a removed link's secrets are derived from the link's. The rotation had no fresh value under the new name,
and so kept both.

**Fix.** The removal puts the derived fresh secret in `rotation.json`.

**Test.** `test_a_rotation_leaves_a_former_host_no_secret_that_works` in tests/takeover/test_fitness.py. The script that showed it
can no longer log in to its stale node, which now drops its retired token too. With `exported_with` raised in that node's file, so
that it trusts its old secrets, the script passes.
