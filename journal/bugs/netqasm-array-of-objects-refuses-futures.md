# A NumPy array of objects could not hold futures

**Found by.** An independent test of the clients, on real processes. Version 0.4.0 does not have it.

**How it showed.** `numpy.array([m0, m1], dtype=object)` before the flush failed its role with "no value yet".

**Cause.** A future gave NumPy its number, whatever type NumPy asked for.

**Fix.** A future with no value yet gives itself to an array of objects.

**Test.** `test_a_numpy_array_of_objects_holds_futures`.
