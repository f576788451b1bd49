# Chances were wrong for pairs that wait for their own qubits

**Found by.** The random mixes (31035), and a test whose deadline had been lengthened.

**How it showed.** With 8 qubits and 2 emitters, 33 of 347 queued orders for 14 pairs failed, where 11 were stated. With 4 of each, a chance of
about 0.97 was stated as 0.943.

**Cause.** The mean follows each pair at its mean time, and adds a term for luck that meets a wait for a qubit. That term was a third of a standard
deviation too small where few emitters just fill the memory, and along a queue means add faster than deviations. With an emitter for each qubit it was too large.

**Fix.** The term depends on how alike the two waits are. It is fitted to 150 played links. Smaller constants in the old form mended the second case only, and made the first worse.

**Cost.** None seen. That mix has 13 failures, and 5% more goodput. It is still a fit: on one link in twenty the mean is over 0.2 deviations too short.

**Test.** tests/policy/test_service.py, and test_true_answers.py with its first deadline again.
