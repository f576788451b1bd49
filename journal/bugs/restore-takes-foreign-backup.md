# `restore` took another network's backup

**Found by.** model-run testing of the disks

**How it showed.** A cancelled order became `fulfilled` at both ends.

**Cause.** A backup named only its node, and a disk nothing.

**Fix.** A network has an `id`, which each checkpoint records with the node's name. `restore` and a node's start check
it. An older network gets one at its next edit.

**Cost.** Backups that name no network cannot be told apart.

**Test.** `test_another_networks_backup_is_refused` and `test_a_backup_of_an_earlier_release_restores` in
tests/runtime/test_backups.py.
