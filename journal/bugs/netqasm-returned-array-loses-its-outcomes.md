# A returned array became a memory address

An independent test of the NetQASM runner returned NetQASM's array of outcomes. The results had only its address.

**Cause.** Any unknown type became its text.

**Fix.** Arrays, collections and dataclasses are converted. A value whose text is only its address fails its role by name, and so do two keys with one text. Other values still become their text, as applications that return a path or an enumeration rely on that.

**Test.** `test_a_seed_fixes_a_lone_roles_bits_which_it_can_return_as_an_array` in tests/netqasm/test_sdk.py.
