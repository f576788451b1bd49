# Proof for the running hour

**The problem.** The running hour counted as `complete` if any span of the link had been stored since the question. In [the country's third run](country.md#the-third-run-at-7e969d96) a recorder was behind, and stored old spans.
`usage` then called a link `complete` that lacked its last 6 s. An application's own `usage` was weaker still: any span of the last 150 s would do.

We reproduced it on real processes. The nodes answer one question while the recorders are paused, serve another order, and are paused in turn. The next question found the late answer to the first, and said `complete`.
It did so with twins, with a hub's workers and with two recorders on PostgreSQL.

| Option | Verdict |
|---|---|
| Compare the span's end with the time of the question. | Not built. The span is on the lead's clock, so a lead that is ahead would prove too much, and one that is behind could never prove anything. |
| Stamp each request with the recorder's time, and store that with the span. | Not built. The recorders of one database have different clocks, and a clock can be set back. |
| Trust `Hurried`, the end's word that it has sent what it can. | Not built. An end says that after 1 s even if it has no new span. |
| Each span names the last request that came before it was cut (chosen). | It needs no clock, and nothing new in the store. |

A recorder remembers, for each link, the last request that a stored span has answered, and where that span ends. The asker collects those ends from all recorders of the store, and requires them for its questions.
It passes ends and not only names, so that a store which is put back between the two steps proves nothing. A twin's spans prove nothing either, as they answer the twin's requests.
The dashboard and the metrics do not ask the nodes, and keep the rule of 150 s.

**What the strict rule brought to light.**

- An end kept only the latest request, with the first one's time limit. In a stream of questions it would have answered before a span had followed the latest. It now keeps the first and the last.
- A lead has at most eight marks under way, and dropped any further request. It now marks again as soon as one counts.
- The virtual recorder asked no node that connected just after the question, as the real one does. Three tests had passed on the spans that come with each greeting.
- Two gaps within one second were shown as overlapping periods. They are now joined after rounding.
