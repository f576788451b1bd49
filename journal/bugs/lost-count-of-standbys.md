# A replaced host left one standby for good

**Found by.** A test on real processes.

**How it showed.** After a network of four hosts had three for a while, `takeover setup --standby NEW` gave each part only one standby, without a word.

**Cause.** The wanted number was inferred from the lists, which the number of hosts had capped.

**Fix.** `network.json` keeps it as `survive`, and the command says when it is capped.

**Cost.** None.

**Test.** `test_the_wanted_number_of_standbys_outlasts_a_lack_of_hosts` in tests/takeover/test_rules.py.
