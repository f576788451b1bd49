# An overloaded hub failed what it admitted, and links that were up refused as `link_down`

**How it showed.** On `exchange`, a hub admitted orders at a stated 0.95 or more and failed nearly all. Thousands were refused as `link_down`.

**Cause.** [The design's entry](../overload.md) has the causes of the failures. `link_down` had seven of its own.

| A link that was up was called down when | Now |
|---|---|
| An order got no answer in time, for whatever reason. | It is `overloaded`, unless the peer has fallen silent. |
| Expired orders waited behind a patient one, and their time in the follower's line was not counted. | The line refuses them wherever they stand, counting from when they were placed. |
| A hub read its clients before its datagrams. | It reads datagrams in every turn. |
| A peer did not know that the other end was late. | Both ends tell their strain, and allow for the other's. |
| One step of the node itself, or its peer's planning for a large order, took over 0.1 s. | A node does not count the time in which it was not listening. After a step or a wait of 20 ms, its peers allow it 0.5 s more for 5 s. |
| The epoch changed while an order waited. | It is `catching_up`. |
| The policy raised an exception. | It is `hopeless`, and the node logs an error. |

A starved node also blamed its disk. It took every timer in a turn in which a sync had ended for punctual, even if the sync had run on
the other thread, and so forgot that it was starved. It now leaves out only the syncs that block it.

**Cost.** In the first 0.1 s after a peer dies, an order with a deadline under 0.13 s is refused as `overloaded`, with no cause. A
strained peer's death is noticed up to 0.5 s later. A peer that stops without warning for over 0.1 s is still called down, as nobody can tell it from a dead one.

**Tests.** tests/virtual/test_busy_lead.py, test_starved_nodes.py and test_slow_steps.py, and tests/runtime/test_busy_hub.py.
