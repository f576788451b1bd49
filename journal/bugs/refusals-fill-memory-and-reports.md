# Refusals filled a node's memory, and its reports

**Found by.** An independent test at the limits, on real processes.

**How it showed.** With 50 applications on 30 links, 160,000 refusals made a hub 179 MB larger. After 128 applications had been refused on 100 links, each poll of the dashboard cost the hub 13% of its orders.

**Cause.** The bounds were for one link: 256 refusals for each application, and 256 kinds. They multiplied with links and applications.

**Fix.** A node's links share one `SetbackRoom`. It holds 4,096 refusals, and a table that is over an equal share gives way first, so a flood cannot make the node forget what it told a modest application. It also holds 512 kinds by application.

Dropping every kind that has been idle would have made small networks' counters vanish for no gain. Folding a retired kind into `*` would have counted it twice in a sum of rates, so only the link's counter keeps it.

More kinds now count under `*`, and the library's own refusals for `cpu` were only added to a kind that the node already had by name. They are now counted in any case.

**Test.** tests/virtual/test_remembered_refusals.py, and `test_the_librarys_refusals_for_cpu_are_counted`.

**Cost.** A refusal takes about 1% more bytecodes, and its budget rose by that.
