# A standby that had missed a rotation took a node over

**Found by.** an independent test of take-over

**How it showed.** Retired tokens worked again at the moved node, and its link stayed down.

**Cause.** A host reported only the parts for which it had no file of secrets at all. A version could not say which secrets were
withdrawn.

**Fix.** A version names every secret. `rules.unfitness` keeps a part from a host that lacks one, and a part drops those that are
not named. [Named secrets](../named-secrets.md) has the design.

**Cost.** A part is not taken over between an edit of its secrets and the export to its standby.

**Test.** `test_a_host_that_missed_part_of_a_rotation_accepts_no_retired_token` in tests/takeover/test_fitness.py.
