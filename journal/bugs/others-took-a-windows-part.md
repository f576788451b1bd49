# Others took a window's part

**Found by.** Tests on real processes, in eight ways.

**How it showed.** Another application's standing order held a window's qubits, or was promised periods that the window's orders would have cost it. A hold ran on from one window into the next. A queued order kept a window's key orders out, and 128 small orders left it no place. Two windows took every qubit of a small link, and after a recalibration one had 97% of its link.

**Cause.** The calendar knew each kind of order by a case of its own. Standing orders had no qubits on it and nothing had a place, a hold was checked only as it began, and only a queued order could use the time that others had spared.

**Fix.** [Every order states one demand](../demands.md), and every kind of admitted order spares something for windows. A recalibration ends the windows that would take the reserve.

**Cost.** A standing order is refused if it could not keep its confidence beside a window that is used in full, and so is a window beside such an order. Beside a window, a standing order is promised up to 0.04 fewer of its periods. Each window stores the reserve that it left, so those of 0.6.0 still end only beyond the whole link.

**Test.** tests/virtual/test_calendar_of_windows.py.
