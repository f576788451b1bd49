# A stricter audit

The audit passed runs that it should have failed, in three ways. Figures are single runs on 8 cores of a
shared 32-core virtual machine.

## Freezes

The generator called any late timer a freeze, so a busy loop of 0.5 s in the client library excused the
outcome that it had delayed.

| Option | Verdict |
|---|---|
| Subtract the process's CPU time | A blocking call in the library would still pass as a freeze. |
| The kernel's count of waits for a CPU | It misses SIGSTOP, and stops by a virtual machine's host. |
| Time every callback | The connection's own timer is private, and it adds clock readings to each line. |
| **An alarm signal once the loop is overdue** | Kept. Python handles it in a busy loop and in a blocking call. CPU time is still subtracted, for long calls into C. |

A wrong guess: that the kernel never charges a host's stop as CPU time. Four processes that only read the
clock for 25 s saw 324 gaps of over 1 ms. About a dozen were charged, the longest for 8.5 ms. That is more
than a 200 ms order's margin of 4 ms, so it would fail good runs now and then. Such gaps, up to 20 ms, are
recorded as doubtful, and an outcome that is late by one is unverified.

## Chances

Any fault at all, and the 2 s after it, took an order out of the test. So did any stall at any time in
an order that missed a hand-over, which picked out failures. On `overload` that hid 61% of them, and a
run-long `skew` or `disk_slow` hid every order.

| Run | Failures tested | Orders tested |
|---|---|---|
| `overload`, 30 s at half scale | 54 of 55 | 4,289 of 4,301 |
| `uneven`, the same | 52 of 54 | 4,765 of 4,787 |
| `rough`, 12 s at half scale (none before) | 12 of 28 | 1,016 of 1,555 |
| `pulse`, 15 s at half scale | 2 of 27 | 256 of 804 |

In `pulse`, 67 processes shared the 8 cores and the applications really did wait for them. That is why
the report also gives the figures for all orders.

One excuse goes beyond the promise: the first 2 s of `delay`, `reorder` and `disk_slow`. An order is
admitted at 0.999, and then every message takes 400 ms: no service could have known.

## Fairness

| Rule | Verdict |
|---|---|
| Compare applications with each other | Not built: `light_holder` has no rival, only an idle link. |
| An application that has *got* less than its share is owed more | Not built: equal applications that overload a link are each below their share half of the time. |
| Orders fit if a private link at the share's speed keeps up with all that was *asked* | Kept. It needs no window, so it suits sets of 50 ms and bookings of hours. |
| That alone | A flood's first orders look modest. On `small-orders` 267 were owed and 112 lost. The same backlog, run backwards in time, leaves 47 and 0. |
| Only admitted orders stand ahead of an owed one | A thousand small applications can overload a link while each is modest. Refused modest orders now count as demand too. |
| Trust no refusal's reason | A machine with too few CPUs rightly refuses on idle links, and the records cannot show that. Such refusals are unverified if they say `node_busy`. |

The allowance of a fifth comes from `long_booking`. Only ten of its orders fit in the reserve, and
0.2^10 is below 1e-6 with room for one fewer. With a quarter it is 9.5e-7.

| Case in tests/support/cases.py, or one like it | Owed | Unserved when this was written |
|---|---|---|
| `queue_slots` | 56 | 43 |
| `long_booking` | 10 | 10 |
| `first_hoarder` | 55 | 55 |
| `light_holder` | 126 | 79 |
| `storm`, 20 s at a quarter of the scale | 1,517 | 0 |
| `pulse`, as above | 886 | 214 |

In another run of `pulse`, two links refused nearly every order for 11 s, and the audit said so. There was no
alarm in 23,000 seeds of the search. On 100,000 orders the audit took 26 s, against 27 s before.
