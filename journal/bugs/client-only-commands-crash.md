# Commands crashed on a client-only install

**Found by.** Model-run testing of what entlink assumes of its surroundings.

**How it showed.** `entlink status` ended in a traceback and exit 1, which means a degraded network.

**Cause.** The commands that run or watch a network import the module in C, and nothing explained its absence.

**Fix.** `cli.main` says what to install, and exits 2. `order` and `receive` do not need the module.

**Cost.** None.

**Test.** `test_a_command_works_without_the_module_in_c_or_says_what_to_install` in tests/client/test_package.py.
