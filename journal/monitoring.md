# Watching 400 nodes without slowing them

The whole metro has four cores, and a node's cost is mostly wake-ups. Whatever watches it adds one
wake-up a poll. Figures are CPU time from `benchmarks/monitor_cost.py`, 20 s each, on an idle metro,
with the shared 32-core machine at a load average of about 25. The unwatched service used 0.290
cores before and 0.291 after.

| Polling | Added to the service | For each poll | The watcher |
|---|---|---|---|
| Open connections, 400 polls a second | 0.141 cores | 0.35 ms | 0.131 cores |
| **Open connections, 100 polls a second** | 0.044 cores | 0.44 ms | 0.065 cores |
| A new connection a poll, as `entlink status` does | | about 0.8 ms | about 1.5 ms a poll, with start-up |

The last row is 0.52 s of the service's CPU in a 0.71 s run, less its idle use, over 400 nodes.

Polling each node every second would take 7% of the budget, counting the watcher. So the default is
a budget of 100 polls a second, 3%, and a small network still refreshes every second. A link that
someone has opened is polled on demand, and viewers share that poll. I did not measure polling under
load: the machine's noise was far larger than 0.04 cores.

An HTTP endpoint in each node was not built. It would put a server in 400 processes that must start
quickly, and a scrape's formatting on the data path.

## Rates

Polls are spread over the interval, and one can be late. Dividing a sum of counters by the watcher's
own interval would then count a node twice in one sample and not at all in the next. Each node's
rate is taken between its own two reports, on its own uptime, and the rates are added up.

## The map

Tidewater is a ring with random chords, so no layout untangles it. What I saw in screenshots of
loaded runs:

- Opacity by traffic alone left a mesh of long lines that hid the nodes. Fading long links more than
  short ones, and making brightness linear in traffic, left the busy and troubled ones standing out.
- The nodes' own `busy` is an instant. Orders last about 50 ms, so only 91 of 1,200 links were busy,
  and the second busiest, at 8.5 orders a second, was labelled idle. The dashboard now also counts
  a link that served since the last poll: 484 links at 2 s.
- I had drawn all trouble at full strength. In a run in which 80 nodes stopped answering, their 500
  links made the map one red mass. Past 40, troubled links fade too, and the nodes remain.

## Later choices

- **A token in a header, not a cookie.** Browsers send a cookie for `localhost` to every port, so any
  local user's server would get it.
- **Refusals by kind, not in one list.** One list of 256 a link is emptied by a flood in three seconds,
  and the modest application's refusal is the one that an operator is asked about.
- **`prometheus_client`** writes the metro's 1.5 MB in 0.34 s, where our own code took 0.08 s. At one
  scrape in 15 s that is 2% of a core of the dashboard, and no node imports it.
- **Waits.** Interpolating in a bucket gave a p99 of 497 ms for waits of 201 ms. Each link's sum of waits
  bounds its longest from below, and the estimate is capped at that.

## The cost of the finished dashboard

Most of a poll's cost to an idle network is the question to each link's station.

From `python -m benchmarks.monitor_cost`, on an idle metro of 400 nodes and 1,200 links, on a shared
32-core AMD EPYC virtual machine at a load average of 50 to 85, on three of its cores:

| | Added to the service | The dashboard itself |
|---|---|---|
| Default interval, 4 s | up to 0.13 cores | 0.08 cores, 39 MB |
| `--interval 1` | 0.6 to 0.75 cores | 0.16 cores, 41 MB |
| A scrape of `/metrics`, 1.5 MB | none | 0.24 to 0.38 s of CPU |
| An open page, each second | two polls, if a link is open | 3 ms of CPU |

`entlink status` shares a large network among up to 16 processes, as its TLS handshakes take most of its time. With 3,000 nodes that are all down, it takes 3 s on 8 cores.
A node that does not answer adds up to `--timeout`. `python -m benchmarks.control_plane` times this, the page and the edits at any size.

## The Grafana dashboard

- **Tables, and not charts, of the worst links.** `topk` in a chart chooses anew at each step, so with thousands of links it draws hundreds of lines. An instant query gives exactly k rows.
- **The first refusals of a kind.** Their series appears with a value above 0, so `increase` misses a lone burst altogether. Exporting zeros for every link, application, reason and cause would multiply the scrape.
  The queries add a new series' first value instead. That alone counted all old refusals again when a silent node came back, so a series is new only if its link's end was reported a window earlier.
- **A variable for the window.** Grafana's own interval assumes a scrape every 15 s unless the data source says otherwise, and the added first values must be divided by a number of seconds.
- **Built in Python,** since four panels share that query. No Grafana was at hand, so it uses only long-standing kinds of panel and variable.
