# A recorder dropped TLS, or crashed, with an ordinary database

**Found by.** Tests on real processes.

**How it showed.** Under the shipped units, a recorder could not use TLS, and without an `sslmode` it silently went on in the clear. With the encoding SQL_ASCII it crashed at each start. About one start in 150 crashed with either kind of store.

**Cause.** The recorder left all to libpq's defaults. Those look for a certificate in a home folder that the units close, fall back to the clear after any failure, and give text as bytes. The rare crash came from a loop over `sys.modules` while another thread imported.

**Fix.** A closed home folder counts as having no certificate. Without an `sslmode`, the recorder goes on in the clear only if the server declines TLS. It always asks for UTF-8, and the loop reads a copy.

**Cost.** A server without TLS gets one more connection for each that is made.

**Test.** tests/records/test_connecting.py and tests/runtime/test_heap.py.
