# A sender that ordered seldom found no place at a flooded receiver

**Found by.** A test in virtual time.

**How it showed.** Beside a flood, a sender that ordered every 6 s got `over_receiver_limit` every time.

**Cause.** The receiver's last place was kept for a fixed 5 s after such a sender had asked.

**Fix.** It is kept for three times the last pause between such askings, as a link expects its flows back. A pause of over 100 s does not count.

**Cost.** A flood can lack one of the receiver's places for up to 5 minutes after the other sender has gone.

**Test.** `test_it_does_so_for_a_sender_that_orders_seldom` in tests/virtual/test_open_refusals.py.
