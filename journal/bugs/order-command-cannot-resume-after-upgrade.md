# `entlink order --id` could not take over without proof

**Found by.** Model-run testing of the clients.

**How it showed.** After Ctrl-C in the command of 0.2.0, or a kill in a container, the repeated command said to use
`resume`, which no command had.

**Cause.** A repeat now needs proof that the holder is gone, and these leave none.

**Fix.** `--take-over` is the command's `resume`. It cannot be the default: a holder of 0.2.0 whose proxy has hung up
looks just like one that has exited. It would say `failed` at its deadline, while the second command said `fulfilled` of
the same order.

**Cost.** A script that repeats the command after such an end must add the flag. Without it the command exits 1, and
names the flag.

**Test.** `test_the_command_can_take_over_from_a_holder_that_left_no_proof` in tests/client/test_connectors.py. The
script that showed the bug passes only with the flag added.
