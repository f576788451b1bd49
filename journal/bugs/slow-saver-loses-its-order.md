# A reader that saved in a slow thread lost its order

**Found by.** An independent test of the client's fixes, on real processes.

**How it showed.** A thread acknowledged each block 1.5 s late, and the other end lost its disk. Nobody took the replacements, and the order failed at its deadline.

**Cause.** [An earlier fix](order-read-in-full-fails-for-want-of-an-ack.md) ended the loop after a second with no acknowledgement. That was a guess at what the application was waiting for.

**Fix.** That fix is undone, with its tests: a loop ends only with the outcome. The old case shows on a program's first run, whereas this one needed a fault and hit a program that followed the manual.

**Test.** `test_a_loop_waits_for_a_slow_saver_and_gets_the_replacements` in tests/client/test_late_readers.py.
