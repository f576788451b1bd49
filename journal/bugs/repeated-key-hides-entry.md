# A key that appeared twice in `network.json` hid an entry

**Found by.** Trying hand-made mistakes in that file.

**How it showed.** `reload` succeeded, with only the last of the two.

**Cause.** The JSON decoder allows it.

**Fix.** Commands and the supervisor refuse the file, and name the key.

**Cost.** They parse it twice.

**Test.** `test_a_key_that_appears_twice_is_refused` in tests/runtime/test_setup.py.
