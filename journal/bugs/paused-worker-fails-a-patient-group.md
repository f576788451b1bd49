# A paused worker failed a group that could have waited

**Found by** an independent test of the fixes for paused workers, on real processes. No release has it.

**How it showed.** A worker was paused for 4.5 s. A group on other workers' links, with a deadline of 20 s, failed after 4 s as `node_unreachable`. `open_orders` and `links` raised `NodeBusy` before their `timeout_s`.

**Cause.** The home answered `get_links` with `busy` after 4 s. Every group first asks for the links, and no library asks again.

**Fix.** Only `inspect` is bounded. Asking again in the library would have left the released libraries broken.

**Test.** `test_a_report_names_the_worker_that_it_has_waited_for_in_vain` in tests/virtual/test_workers.py.
