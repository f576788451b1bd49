# `failed` came a few milliseconds after the deadline, on a busy machine

**How it showed.** The audit reported `late_outcome` for one or two orders in some runs of `bright` and of an overloaded metro.

**Cause.** We kept four such runs, and read all that the late order's process had recorded around its deadline. We had suspected the
collector of garbage, and found none of it.

In three, the process had waited for a CPU across the deadline, which the audit excuses. It then ran for 3 to 7 ms, and served up to 50
lines of its other clients, before it told the outcome. An event loop runs its timers after all that is ready, and an outcome needed up to three
passes: the loop's own timer, the precise one, and a millisecond in which a holder that wakes late reads what is waiting.

In the fourth, all three of the generator's processes stood still in the same 65 ms, while a killed hub restarted. The kernel counted that
as their own CPU time. The audit doubts such stops only up to 20 ms, and two lasted 22 and 34 ms. That looks like the virtual machine's host.
No client can mend it, and we left the audit as it is.

**Fix.** After each connection's turn, the library rings every timer of that loop that is due. It first reads that timer's own socket,
so that a waiting line still decides the outcome. If nothing is waiting, an overdue order fails at once.

**What is left.** With TLS a waiting line can be read only in its turn. The generator does not see waits for a CPU of under
a millisecond or two, so on a starved machine the audit can still blame the client for them. The bug was too rare here for a rate before and after.

**Test.** tests/client/test_timer.py.

## It came back

One of six runs of `tidewater --load 10` still had a `late_outcome`. Twenty-three runs of a tenth or a fifth of that metro on three cores had none, even with dark
fibres, paused nodes or busy loops. So a full machine was not the cause. Six runs of the whole metro then met a host that withheld 190 to 740 CPU-seconds a run, and five
failed, with 1 to 265 late outcomes.

- **The generator took the host's stops for its own work.** Around each of the worst outcomes its process had recorded nothing and handled no alarm for up to 440 ms.
  The kernel counted up to 130 ms of that as CPU time, and anything over 20 ms was taken for a long call into C. But such a call is found running by the kernel's timer ticks, and
  a stopped CPU has none. So the generator now reads the count of its ticks too. A long stretch with at most 10 ms of them is `doubtful`, and its outcomes are
  unverified, never passed. The audit is unchanged, and a long call into C still fails it. A kernel that counts CPU time without ticks behaves as before.
- **The generator's own work went before outcomes.** In the near misses, a thawed process first made every overdue release, and only then told an outcome.
  It now tells the outcomes that are due after each release and each submission.
- **Brief waits were not seen.** With those two mended, one of three such runs still had an outcome that was 0.5 ms late, and no freeze that accounted for it. By its code, the generator
  could miss the first 2 ms of a wait, since it expected to wake only for its own timer, and every wait of under 1 ms. An outcome's margin is 4 ms. It now expects to wake for
  the clients' timers too. While one is due, it records waits of 0.1 ms, if the kernel says that the thread has not slept meanwhile.

tests/bench/test_freezes.py has a test of each.

## A modest application at the start of `uneven`

The audit once reported `share_denied` in a run's first 3 s. In the one such run that we caught, a link whose pairs last 30 ms refused
most orders for `delay` while other work kept its cores busy. Busy loops on its cores for the first 0.9 s show the same.
Measured delays swell, and stay so for up to 2 s after the loops end. Those refusals are right, but their cause is the CPU.

Each end now tells the other whether its timers have lately run late, and the lead then names `cpu`. With the busy loops, refusals for `delay` fell from 239
to 1 and 27 in two runs, where 0.3.0 had 30. An application's measured lag can outlast that by a second.
tests/virtual/test_starved_nodes.py has the test.
