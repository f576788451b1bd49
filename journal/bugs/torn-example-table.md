# A kill tore the example driver's file

**Found by.** A test of the suite, on a busy machine.

**How it showed.** After a `SIGKILL`, every part of a `tabletop` link crashed at each start, as it could not decode the table.

**Cause.** The table was written over itself, and a kill can cut a long write short.

**Fix.** It is written beside the old one, and an 8-byte header is then pointed at it.

**Cost.** One more write for each call. The file has a new name, as its layout has changed.

**Test.** tests/drivers/test_table_file.py.
