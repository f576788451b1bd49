# Delays outlived a full machine

**How it showed.** After a machine's CPUs had been full, each link refused its first orders for `cpu`, although the machine was idle. We had thought that this lasted 4 s at most.
On the virtual cluster, some links still refused their first order after 5 s, and only that refusal made them measure again.

**Cause.** Nothing marked the end of a spell of lateness, so each measurement lingered in its own way.

| What lingered | Why |
|---|---|
| The mean lateness, which names `cpu` as the cause | It fell by 2% for each timer, and an idle node has one timer in 2 s. |
| The peer's copy of that | It was sent only with the link's next order. |
| Round trips, syncs and applications' lags | Only a refusal had them measured again. |
| Long waits | An idle node probed once in 2 s, which only hundreds of nodes on a core need. |

**Fix.** A spell now has an end. After three punctual timers the mean falls with time, and a late node that has no timers sets some. At the end the node times its disk, its slow applications and its
slow channels again, forgets its heralds' delays, and tells its peers. Pauses between measurements are 12 ms for each node on a core, or four of the node's own waits.

**What failed.** Letting one punctual timer lower the mean ended spells that were still going on, and their refusals then named `delay`.

**What remains.** Twelve probes must be punctual, which takes 0.6 s. A shorter time would mistake a lull for the end.

**Test.** `test_soon_after_a_machine_was_full_each_link_admits_its_first_order` in tests/virtual/test_starved_nodes.py.
