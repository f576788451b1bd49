# A first folder from a backup brought a leaked token back, or could make no edit

**Found by.** Tests of the operator's commands on real processes.

**How it showed.** With etcd, the next edit and export undid an `app renew` that was newer than the backup. If a node was newer, every edit failed with "No such file".

**Cause.** Each version's marks were computed from whatever secrets the folder had.

**Fix.** When the folder fetches a version, it notes the parts whose marks have changed and do not fit its secrets (runtime/config/outdated.py). It refuses to edit or export those, and names the host from which to copy them. `takeover restore` issues new secrets for what no host has.
Without etcd, the hosts' own lists of revoked tokens keep the token dead, and `reload` says so.

**Test.** The two tests of a first folder from a backup, and `test_without_etcd_earlier_secrets_bring_no_token_back`, in tests/takeover/test_revoked_tokens.py.

**Cost.** None for a folder that is up to date.
