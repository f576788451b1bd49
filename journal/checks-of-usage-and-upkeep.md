# Checks of usage, two histories and planned work

**The problem.** The independent check read no usage, and the seed search lacked the steps behind several mended bugs.

## The seed search

The draws `histories` and `upkeep` are separate, so that every recorded seed keeps its case. Two checks of usage became stricter in all draws.
An order that every old disk had must count, where two old disks used to excuse any shortfall. An unanswered order whose client lives must not count as `failed`.

| Draw | Failures in its first 200 seeds on 159bfc74 |
|---|---|
| `histories` | 64 `contradiction`, 14 `wrong_usage` |
| `upkeep` | 73 `measured_order_stopped`, 72 `slow_recovery` |
| `mixed` | 1 `wrong_usage` |

tests/virtual/test_search_steps.py takes each fix out by itself. Given-up programs are out of reach, because the asyncio and blocking clients give them up, and the virtual cluster has neither.

One false alarm was traced. If both ends restart before the receiver has a stored order, its node fails the order on purpose. So `upkeep` kills both only after 80 ms.

Two older seeds were traced too, `drains` 7100133 and 7101167. In both, a station moves and both ends restart, and the link then waits for test pairs.
That is a known issue, which the checks excuse only in narrower cases. They were left as strict.

## The independent check

Its first rule counted every order that a look-up calls failed, and missed 10 in one run. All had been refused as `link_down` or `overloaded`, and refusals are not usage.

Three faults were planted in real nodes. The first two did not show, and by the code they change no figure in such a run: sheets that are never sent are rebuilt from
archived orders, and an open order has seldom been counted. The third empties a row as an epoch opens, and breaks 11.1 and 11.2.
