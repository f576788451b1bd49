# Windows that last, and windows that end

Two promises about a [window](calendar.md) were not kept. It did not outlive two old or empty disks, as a measured order does. And it did not end on a link that could no longer make its pairs.

## Asking the record stores

The stores had every window, but no node asked them. The seed search had excused that. We took the excuse away, and made both ends lose their disks soon after a request in about a quarter of the `windows` seeds.
Before the fix 51 of 400 seeds failed. After it none of 1,200 did, half of them with workers.

| Option | Verdict |
|---|---|
| Ask about the windows that the disks have, as with orders. | Not built. It would miss those that both disks lack. |
| Ask for all of the link's windows, in the question about its open orders (chosen). | The answer merges as the peer's table does, so it needs no rule of its own. |
| Keep orders that name a window waiting for the answer. | Not built, as no new order waits for the store. One whose window is unknown is refused as `catching_up` meanwhile. |

- Requests about windows wait for the stores for at most 3 s after both ends have restarted. A recorder dials within 2 s, and the library asks again for 5 s. A later answer still counts.
- A change used to go to the stores with the next routine batch, up to 4 s later. It now goes at once. A recorder still commits only every 2 to 6 s, and drops the rest when it stops.
- An answer that comes during a catch-up is ignored, as the ends have already exchanged their tables. The next session asks again.
- Of two windows of one name, the later stamp won. But epochs begin anew when both disks are lost, so a store's cancelled window replaced a new one in 10 of 16 virtual runs, and the test had a lucky seed. Windows are now numbered by the lead's wall clock, and above all that it knows.
- A recorder reads the windows for all of one commit's questions together. The notes are keyed by hour, so one read for each link would scan them all each time.
- Our first draw also struck cases in which a second client repeats an ID. Two of 400 seeds failed so, and the one that we traced was the known case of a repeated ID. The draw now leaves such cases alone, as the others do.

## A dim link

Only a new calibration ended windows. A link at a tenth of its rate, or a dark one, kept them for good.

| Option | Verdict |
|---|---|
| Treat the measured rate as a new calibration. | Not built. Two dim seconds would end a window that is days ahead, and an ending is for good. |
| Enlarge the window's part to make up the rate. | Not built. It would take the newcomers' reserve, and pass the operator's limits. |
| End an open window after a lasting shortfall (chosen). | The whole link must have been too slow for the open windows for a tenth of the window's length, from 10 s to an hour. Of those that clash, the newest go. |

Those times are a judgement, and were not measured. A link that is dim but could still make the windows' pairs keeps them, and each then has its part of the lower rate.

Our first version ended a window after 3 s of darkness, because the station died in the dark and never said that the light was back. The lead now probes the station during a shortfall, and counts only the time in which it answers.

The next version took the station's estimate for the present. On a link of 5 pairs a second, two dim seconds ended a window after the link had recovered. In 576 virtual spells, the estimate stayed under two thirds of the rate for up to 160 pairs' time after the spell. It took up to 320 for an order of very high fidelity on a tunable link, and up to 760 while most qubits were held. So a window now also waits for the time of 1,000 pairs, which changes nothing at 100 pairs a second or more.
