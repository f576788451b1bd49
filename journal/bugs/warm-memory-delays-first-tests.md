# A warm memory kept an untested link noisy

**Found by.** The seed search: `turmoil` 9300313.

**How it showed.** After a restart of all its parts, a key order on a link with one qubit stood still for 9 s.

**Cause.** The link vouched for nothing, but served an order that asked for no fidelity. That left the memory warm, so the only qubit was
nearly always full, and a sample had about 10 test pairs. A noisy link emptied its memory only once no order had used it for 5 s.

**Fix.** At the greatest loss an idle memory is emptied after the next sample. Its pairs would be discarded when the loss changes anyway.

**Cost.** Meanwhile an order that asks for no fidelity may find the memory cold. The sample that is running is still slow.

**Test.** `test_an_untested_link_keeps_no_memory_warm` and the one after it, in tests/virtual/test_vouching.py.
