# Auditing times from several clocks

**Problem.** Across machines a pair is born on one clock and delivered on another. An outcome that
is 1 ns late is a violation, while a round trip blurs an offset by milliseconds. These options were
weighed by reasoning, and not measured.

| Option | Why not, or why |
|---|---|
| Shift every time by an estimated offset | It assumes the error away, and so can pass a broken promise or fail a kept one |
| Turn every time into an interval on one reference clock | Sound, but it blurs comparisons that need no conversion. A deadline and its outcome are on one clock |
| Tag each time with its clock, and convert only when two clocks meet | **Chosen.** Exact on one clock, an interval otherwise |

The tag is an origin, a multiple of 2^66, added to the reading. Times stay plain integers, and a run
on one machine pays nothing.

The first version used only round trips from the reference host. That host can die too, and a host
that restarts afterwards would then be related to nothing. Samples between any two hosts now count,
in both directions, and a clock can reach the reference through others.

**Checked by** two seeded properties: the intervals hold the true time for clocks that drift by
±200 ppm, and moving one end of a faultless record to another clock, with round trips of up to
20 ms, never produces a violation.

**Cost.** A handle's claimed bound is tight, so across machines it is often undecided. It is
counted apart from the order's minimum, which usually has tens of milliseconds of margin.
