# A wheel built with Python 3.13 did not run on 3.11

**Found by.** Model-run testing of the clients.

**How it showed.** A node exited at once with `SystemError: PY_SSIZE_T_CLEAN macro must be defined`.

**Cause.** The headers of 3.13 ignore that macro, so the format `y#` went to the function that 3.11 refuses it in.

**Fix.** The one such format is gone, and so is the macro, so that a build with 3.11 would fail in the same way if
another came.

**Cost.** None.

**Test.** `test_the_module_in_c_uses_no_format_that_depends_on_the_headers_it_was_built_with` in
tests/client/test_package.py.
