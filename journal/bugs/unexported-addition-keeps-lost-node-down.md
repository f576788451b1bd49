# An addition that was not exported yet kept a lost node down

**Found by.** an independent test of the fixes to secrets and take-over

**How it showed.** After `app add` with no export, a lost node was not taken over. 0.4.0 took it over.

**Cause.** A standby needed every secret that the version names, even one that no host had.

**Fix.** A standby may await the links and applications that the part's present host awaits too. [The design](../named-secrets.md) has the rule.

**Test.** `test_what_no_host_has_yet_keeps_no_part_from_its_standby` in tests/takeover/test_fitness.py.
