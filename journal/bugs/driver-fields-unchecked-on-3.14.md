# A driver's missing fields went unnoticed on Python 3.14

**Found by.** Model-run testing of what entlink assumes of its surroundings.

**How it showed.** `driver check` named only the missing methods.

**Cause.** 3.14 keeps no `__annotations__` among a class's variables.

**Fix.** `inspect.get_annotations` reads them on every version.

**Cost.** None.

**Test.** `test_a_mistake_is_named[incomplete]` in tests/drivers/test_conformance.py, which failed on 3.14.
