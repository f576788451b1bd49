# Two neighbours returned in one version, and their link waited

**Found by.** the seed search of 0.4.0, as `hosts` 500039739 with `--split`, and `hosts` 600088128

**How it showed.** After three hosts had failed, a link waited for `entlink vouch`, and its usage then said `incomplete`.

**Cause.** Both seeds were traced on the source of 0.4.0. Two nodes had been taken over by one spare, where their common link served.
Each also had a link that waited for its former disk. The warden sent both back in one version, at 12.747 s and at 56.033 s. Each counted
on the other to keep the common link's history. So the wait was needed once both had left, but they need not have left together.

**Fix.** It had been mended untraced. `rules.returning` lets a node return only if it counts on none that leaves in the same version.
In the same seeds the second node now follows 0.25 s and 0.5 s later, and no link needs the operator.

An operator who moves both ends away with `--force` and back must still vouch, as the command says. Only a warden checks that a
successor has never served, and without that check [the model](../moves_model.py) loses a safe fact (`NEVER_SERVED`).

**Test.** Both seeds are in tests/virtual/test_open_seeds.py.
