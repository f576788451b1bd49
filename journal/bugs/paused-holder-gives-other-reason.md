# A holder that woke past its deadline gave another reason than the nodes

**Found by.** A review of the documents' exceptions against the five promises.

**How it showed.** It said `deadline` of an order that the others had heard was `cancelled`, or that another client had taken
over and fulfilled.

**Cause.** It timed out before it read the lines that were waiting in its socket.

**Fix.** Past its deadline it hands over no stored pair and cannot fulfil, but it names the outcome only after it has read
on: for 1 ms, or up to 100 ms while long reads keep coming.

**Cost.** An outcome that is late already is about 1 ms later.

**Test.** tests/virtual/test_absent_holders.py, and `test_a_starved_holder_has_one_true_outcome_as_soon_as_it_runs` in
tests/client/test_long_absences.py, which also covers a client that had no CPU.

**What else was considered.** Telling others of no failure until a living holder has confirmed it. One stopped program would
then keep its receivers from every outcome.
