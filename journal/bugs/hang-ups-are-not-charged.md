# A crowd that hung up at once stalled its node

**Found by.** A test on real processes.

**How it showed.** 300 clients with 81,000 waiting requests lost their connections together, and a bystander had no answer for about a second.

**Cause.** Saving a client's last words was charged to nobody.

**Fix.** Its application pays for that time, as for its requests, so its further hang-ups wait their turn. A turn leaves further hang-ups for the next once they have taken 5 ms.

**Cost.** None.

**Test.** `test_an_application_is_charged_for_the_work_of_its_hang_ups` and the next in tests/runtime/test_listener.py.
