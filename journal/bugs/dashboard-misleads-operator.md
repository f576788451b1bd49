# The dashboard and the report misled an operator

**Found by.** Model-run testing in a browser, which listed ten faults. The mends were checked the same way, at 1280×800, on five nodes
over two loopback hosts.

| How it showed | Cause | Fix |
|---|---|---|
| "All links serving" after a station was killed. | An idle lead asks its station only every 5 to 10 s, and a dead device took 6 to 11 s to show. A station that came back in that time marked nothing but the events. | `inspect` makes the node probe quiet hardware, and a station's restart marks its links and the heading. A death showed after 2.3 and 3.3 s in two runs. |
| `explain` had no record of a listed order. | The list keeps 16 orders of each kind, and look-ups kept 256 of each application. | Look-ups also search the list, and the last 256 refusals that a report showed first. Retries and cancels still use only the old table. |
| A saturated link ranked third, at 0 or 600 pairs a second. | Links ranked by orders, over one poll. A key order is one order, whose pairs come about every 3 s. | Links rank by pairs over 30 s. That gave 172 to 198 in the first half minute, and about 200 afterwards. A place follows only changes of over 15%. |
| A dead node's links had no events. | Events waited for fresh readings of both ends, which a dead end never gives. | A link with a silent end is down for sure. Only its return waits for both. |
| The filter found nothing. | It took exact names, and nodes did not report receivers. | A whole name matches itself, and any other word a part. |
| `n0006:` found another link. | The search sorted the two halves first, which made `:n0006`. | It tries the whole name, then its start, then any part. |
| No whole order was in sight. | The queue came last in a short panel. | It comes first, and the panel takes the height of the charts too. |
| A green banner, `cpu` as plain overload, 100 like lines. | The report showed only the number of violations, and only reasons. | The banner has a third colour, and the counts are by cause and by kind. |

**Cost.** The probes are most of what a poll costs an idle network. With 400 nodes on three cores of a busy machine, the service took 0.24
and 0.39 cores unwatched, 0.36 at the default interval, and 0.98 at `--interval 1`. An earlier run, on a calmer machine and without probes, had
that interval add 0.15. Faster keep-alives would cost as much when nobody watches.

**What was left.** A single `status` was the first poll, so it could [still miss a dead part](status-trusts-silence.md).

**What went wrong.** The first banner called every failure outside the test of chances "excused". Under `admit-all` those are violations, so
it now says only that the test left them out. The screenshots also showed that the map still drew the busiest link dimmest.
A test with a real dead device passed without the fix too, since the link's own test pairs find it in the end. A test of the rule replaced it.

**Tests.** tests/monitor/test_fresh_answers.py, test_page.py and test_unknown.py, and tests/bench/test_one_story.py.
