# Opening pings outweighed an application's first hand-overs

**How it showed.** With hand-overs of 4 ms, a modest application whose orders barely reach their confidence got 0.82 of them. It had got 0.90 before a ping came to
[count whole](quotes-untrue-at-the-edges.md).

**Cause.** A hand-over takes one hop, plus the *quickest* return that the node has seen, since that is its doubt about the client's clock. A ping takes two ordinary hops. Up to
eight such samples stayed among the application's last 32, and each refusal kept a true sample out.

**Fix.** Until the first hand-over, the quickest of the opening pings stands alone, and still counts whole.

| Rule | Modest orders fulfilled, in 96 seeds | Lives of a far application that fail the audit, of 120 |
|---|---|---|
| Every ping counts whole. | 0.822 | 2 |
| Every ping counts as 0.6. | 0.926 | 5 |
| The first ping is one sample, and not two. | 0.862 | 2 |
| **The quickest ping stands alone.** | 0.917 | 3 |

The far application is that of the search's seed 15038579. Under each rule, 2.0 to 2.4% of the modest orders failed.

**Test.** tests/virtual/test_room_for_others.py, over 32 seeds.
