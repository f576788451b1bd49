# On a full machine a modest application lost a tenth to a half of its orders

**Found by.** Restoring a test that had gone with the old planner.

**How it showed.** One slow CPU, a flood of 50 sensing orders a second, and a modest 2. The modest ones were all fulfilled alone, and 82 to 95% beside
the flood. With pairs that last 30 ms it was 34 to 71%.

**Cause.** Three things.

1. The machine's limit refused most of the flood before the policy saw it. What was left looked modest, and left no room.
2. Any order that passed on its own credit used up what is spared, and a flow's depth in that went by its last pause alone. So one modest order in twenty was refused.
3. A refusal for `cpu`, `disk` or `cold` did not have its application's delay measured again. One bad spell shut it out for 8 s. And a sync that had only waited for a CPU was
   blamed on the disk.

**Fix.** An order that passes stands for those refused since the last, at either end. Depth goes by a flow's mean pause, and only an order within its depth takes
from what is spared. All refusals for delays measure them again. The disk is blamed only if a sync takes longer than a hand-over.

**Cost.** One field more in `Request`. The flood's own goodput rose, by up to a quarter.

**Not fixed.** The modest application now gets 97 to 100%. With pairs that last 30 ms it gets 45 to 77%, and 72 to 91% with no flood. Its sets barely fit that CPU, and do not fit beside the qubits of one other order.

**Test.** tests/virtual/test_full_machine.py.
