# A refused `app add` left a file outside the folder

**Found by.** an independent test of the fixes to the network's files

**How it showed.** A path was given in place of the name, and an empty file appeared at that path.

**Cause.** The removal's mark was written before the name was checked.

**Fix.** The network is checked first.

**Test.** `test_a_refused_name_leaves_no_file` in tests/runtime/test_generations.py.
