# Open: a node's memory rises in the soak

**Found by.** The soak (soak.md).

**How it showed.** `tidewater --scale 0.02 --load 3` with `--retention 20` rose by 152, 103 and 51 kB a node a minute, in
the thirds of 12 minutes. The limit is 1. That run was short of CPU, and fulfilled about a quarter of its orders.

**Cause.** Tables that are bounded by their length alone take long to fill: above all the policy's caches, by soak.md.
`benchmarks.growth` shows three more: a receiver's `Failures` (1,024), `FailedOrders` (4,096), and the blocks of a
link's fidelity evidence. In 1.3 virtual hours and 5,493 orders nothing else grew, by order, client or connection.

A real leak turned up beside it. A node kept rows for each application that it had ever had, about 1.5 kB each.

**Fix.** Only of that leak. A reload drops the lags of removed applications, counts at zero are dropped, and so are empty
tables of refusals. A link still keeps the lag of each removed application until its peer's next session.

**Cost.** A call for each order. That took one kind to 45,013 bytecodes, so its budget rose from 45,000 to 45,100.

**Test.** tests/virtual/test_removed_applications.py. checks/open_bugs/clients/k14-node-memory-rises.py shows the rise.

**Not tried.** Emptying the policy's caches each minute. The first orders after it would each pay for a new plan.
