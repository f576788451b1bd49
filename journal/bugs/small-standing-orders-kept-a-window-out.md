# Several small standing orders kept a window's orders out

**Found by.** A test of [the fix for windows](others-took-a-windows-part.md), on real processes.

**How it showed.** Beside four standing orders of four pairs, the owner of a window was refused its own 136 times of 136. Beside one that held two qubits for 2.7 s, an order of 500 ms was refused once in each period.

**Cause.** There were three. A turn was taken to start with all others' sets held for as long as the longest. All that a slow hold costs the link was charged at its turn's start, even to an order that ends long before the hold. And what a standing order spared for windows was worked out as if it were alone.

**Fix.** Holds count in lots of about equal length, and a slow hold costs its time bit by bit. A standing order spares what windows would cost it beside the others, and no later standing order or slow hold may take that.

**What is left.** Beside about seven random standing orders, up to 1% of a window's tight orders are refused in some runs, since their turns can come together.

**Test.** `test_many_small_standing_orders_keep_no_order_out_of_a_window` in tests/virtual/test_calendar_of_windows.py.
