# An order that an outage had held up was refused for `cpu`

**Who found it.** The audit, once it knew the CPUs' load. Virtual runs had refusals for `cpu`, although computing takes no time there.

**How it showed.** An order was placed while its node restarted, and arrived with too little time left. Its refusal named `cpu`. About one seed in 50 had such a refusal.

**Cause.** The explanation took any lateness that the peer's round trip did not explain for a wait for a CPU.

**Fix.** A late order follows the rule for every other delay. The cause is `cpu` only if the node is short of it, and otherwise `delay`.

**Test.** tests/virtual/test_late_orders.py.
