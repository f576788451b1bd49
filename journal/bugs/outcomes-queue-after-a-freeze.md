# The audit found late outcomes on a starved machine, for a third time

**How it showed.** While a host withheld much CPU time, `overload` had three failures told 1 to 37 ms late, and `tidewater --load 10` had hundreds.
Those histories were not kept. [Two](thawed-applications-held-late.md) earlier [mends](outcome-waits-for-other-connections.md) had not been enough.

**How we reproduced it.** We stopped one generator over and over, for 2 to 99 ms or for 0.2 to 3 ms. That alone showed little, as few orders reach their deadlines.
Pausing all nodes for a part of each second made most orders end by the client's timer.

| Run, with the longer stops | `late_outcome` before | After |
|---|---|---|
| One link of `overload` at load 100 | 360 | 0 |
| 15% of `tidewater` at load 20 | 552 | 0 |

**Causes.** The first two were traced in those histories. The others were found in the code, and shown by tests.

1. **Outcomes queue up in a freeze.** A stop of 70 ms left one process with 100 to 300 overdue outcomes. It told them at once, at 15 to 35 µs each, and did nothing else.
   But the audit allowed a flat 5 ms after any freeze of under 100 ms, which no client could meet. A queue also made outcomes late that fell due just after the freeze.
2. **The generator's last job held outcomes up.** It cancelled the open orders of all its applications in one go, and rang no timer meanwhile.
3. **The library wrote the waiting lines of all of a loop's connections in one go**, and rang no deadline's timer between them. That was the client's own fault.
4. **The watch could drop a freeze.** A host withholds single CPUs. If the alarm's timer is on such a CPU and the process wakes on another, no signal comes.
   The watch then began its next span without accounting for the last. No signal of ours can cause that, so it is only the likeliest cause for `overload`, whose queues are short.

**Fix.** The generator and the library ring the deadlines' timers between those steps. The watch accounts for an overdue span before it starts the next.
A late outcome's record says how many it was `behind`: its process's failures and its own client's refusals, since it fell due.
The audit leaves 0.2 ms in doubt for each. That is never more than the freezes lasted, and such an outcome is unverified, never passed.

**Options that lost.** Doubting the whole turn after every freeze would hide a slow client on a shared CPU. Counting other clients' refusals would hide
a library that reads all its sockets before it tells an outcome.

**A wrong guess.** We suspected that the watch misses freezes of under 10 ms. It does, but only while no outcome is due.

**Tests.** tests/bench/test_freezes.py, tests/client/test_timer.py and tests/audit/test_one_outcome.py.

## The client was late too

A replay on fifteen starved machines then still had 69 late outcomes. Each came after 20 to 260 ms in which its process recorded nothing, though it often ran for 10 to 30 ms of them.
Those gaps came every 100 ms or so, which is when the generator gives asyncio its turn, and around a take-over.

- **Dialling.** A loop runs all its ready tasks before a timer. Many clients' dials, knocks, handshakes and readings of their credentials were ready together, and only two of those steps rang the timers.
  Every step of the library's own tasks now does so first. Knocks shake hands in their task too, and no longer in an asyncio transport.
  While 600 clients on one loop followed 150 nodes over TLS, a timer waited for up to 56 ms of CPU time before, and waits for about one half of a handshake now.
- **A long read.** A client handled 64 kB of lines at once, and another 64 kB when its timer rang. It had then passed the deadline, took itself for paused, and read on.
  With no freeze at all, 1,500 refusals just before an order's timer made its outcome 17 to 24 ms late. It now handles 4 kB at a time, and that outcome comes 2.6 to 3.1 ms early.

The second half of a handshake is one call of 3 to 4 ms, and the least margin is 3 ms. So it waits up to 0.1 s for a lull between the timers, as long as the last such call took.
If none comes, an outcome can still be late by a part of that call.

## A thread for handshakes did not mend that

We tried one, on a loop with a timer due every millisecond and 500 handshakes by 50 tasks. These are three alternating runs on a shared machine, with the server on a core of its own.

| The client's cores | Timers over 3 ms late, with the lull | With a thread |
|---|---|---|
| 2 | 0, 12 and 13 | 0, 0 and 0 |
| 1 | 22, 30 and 18 | 200, 178 and 175 |

The thread helps only while a second core is free. Otherwise it competes with the loop, and about eight times as many outcomes are late. So we kept the lull.
A second try used one thread at a time, and only once no lull had come. On two cores of a full machine the worst timer was then 43 to 58 ms late, against 109 to 145 ms, but twice as many were over 3 ms late. That mends nothing, so it was dropped too.
The single outcome that the independent check once saw 0.91 ms late (seed 55102) has [its own entry](stall-makes-a-running-holder-seem-late.md).
