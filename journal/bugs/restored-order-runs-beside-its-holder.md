# After two restores an order said `running` beside a holder that knew its outcome

**Found by.** Model-run testing of the operator's tools.

**How it showed.** Both ends were restored from backups in which a key order was open. It had since been fulfilled, and its holder
connected again. Look-ups said `running` until its deadline, an hour later.

**Cause.** A holder was asked for a lost verdict only after the deadline, as one that is still placing the order could take the question
for its answer.

**Fix.** An order that two backups have ended will get no other answer, so its holder is asked at once.

**Cost.** None.

**Test.** `test_two_backups_ask_a_holder_for_its_verdict_long_before_the_deadline` in tests/virtual/test_restores.py.
