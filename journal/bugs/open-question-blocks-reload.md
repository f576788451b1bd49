# `reload` hung while an `apply` waited for its answer

**Found by.** model-run testing of the operator's tools, after the first fixes

**How it showed.** A revoked token stayed good for as long as the question was open.

**Cause.** `apply` asked under the folder's lock, which `reload` and `export` had just begun to take.

**Fix.** It asks first. Under the lock it then checks that the network is still the one that it showed.

**Cost.** An `apply` that another edit has overtaken must be run again.

**Test.** `test_an_open_question_holds_up_no_other_command_and_undoes_no_edit` in tests/runtime/test_revocation.py.
