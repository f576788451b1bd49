# The record of stalls swung, and refused too much

**Found by.** Runs on real processes and on 16 busy hosts. It was a regression since 0.6.0.

**How it showed.** With processes stopped for 2% of the time, up to a quarter of the orders of 25 ms were refused, which 0.6.0 fulfilled. On a starved machine, links took turns at refusing all short orders and at stating too little risk.

**Cause.** The record rested on the few heralds that met a stall, and had no samples while it refused. It started afresh after each lull, and squared a ratio of failures whose two sides were counted at different times.
A hub's stalls never counted, as they were those of one node.

**Fix.** Timers count too, and the record keeps its past until a change is beyond luck. A node that stands out uses its own record. [The design](../steady-record.md) has the numbers.

**Cost.** While stalls are on record, each timer and herald adds to a few counts. A calm machine pays nothing.

**Tests.** tests/link/test_hand_overs.py, `test_orders_fail_as_seldom_as_stated_whatever_cpu_time_the_host_gives` in tests/virtual/test_open_delays.py, and `test_a_hub_with_time_to_spare_serves_its_orders` in test_open_machines.py.
