# Two leads about measured orders that are no bugs

**A measured order might get a lost rank back when the lead restarts.** That was true of the records before reservations. `Admission.pace` now marks
the reservation as vacated, both ends store that, and a restart puts such an order only where it harms no other.
`test_a_measured_order_gets_no_lost_place_back_from_a_restart_of_the_lead` passed with no change to the code.

**A key order once stood still for 12 s after a change to `wfq`.** That policy exists only for comparison. It admits every order, states a chance of 0,
and serves whole orders one after another, so one waits for as long as those in front take. We left it so.
