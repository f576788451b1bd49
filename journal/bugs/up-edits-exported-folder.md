# `entlink up` edited an exported folder

**Found by.** an independent test of upgrades

**How it showed.** A network of one host from before 0.4.0 got its processors from `entlink up` in its exported folder. The next export took them away. If 0.2.0 had made the network, the two folders also drew different `id`s, and the nodes refused their disks at the next start.

**Cause.** Only a network with etcd refused edits in an exported folder.

**Fix.** Every edit refuses an exported folder, and `up` there names the command to run in the first folder. That alone failed the script, since 0.2.0 left no mark in its exports, and a single host's export has the same files as the first folder. So `up --host`, which is how exports are run, edits no network without an `id` either. For networks that 0.4.0 has already given two `id`s, a node refuses to reload a file with another `id`, and says which one to write.

**Test.** tests/upgrade/test_exported_folder.py.
