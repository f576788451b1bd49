# A program was refused after its halves had moved

**Found by.** It was a stated limit of release 0.4.0.

**How it showed.** A node stalled for over 2 s between the check of a program's size and its steps, and another program enlarged the state. The answer was `OverLimit`, which says that nothing was done, but the halves had left their links.

**Cause.** A reservation lapses, so that a stalled node cannot hold up the others.

**Fix.** Such a program now reports all its qubits gone, and frees them. It costs those qubits, as a processor's silence of 2 s does.

**Test.** `test_a_program_whose_half_has_moved_is_never_refused`.
