# A station that kept restarting never noticed noise

**Found by.** Model-run testing of the link.

**How it showed.** Restarted every 5 s, it took no test pair in 165 s, and pairs of 0.80 went to orders for 0.9. Heavy
loss did the same.

**Cause.** The evidence was only in the station's memory, and nothing stopped a link from serving however little it had
been tested.

**Fix.** A link now vouches for its fidelity only for 145 s from the start of the latest test pairs that rule out a fall
of 0.17, at odds of e⁵. From 116 s on, samples are urgent and short. The lead keeps the time, and hands the whole
evidence to each new run of the station. Once the time is up it opens an epoch with the greatest loss, so refusals,
waiting orders and recovery take the paths that noise already has.

**Cost.** After an outage that outlasts the evidence, which is one of 30 to 145 s or more, orders are refused as
`link_noisy` for 1 to 3 s, and for up to 20 s after heavy loss. A link that gathers sets without a break gives 0.27% of
its attempts to tests, up from 0.11%.

**Test.** `test_evidence_outlives_a_part_that_keeps_restarting` in tests/virtual/test_vouching.py.

**What else was tried.** The first version reported a new assurance at the usual leisurely pace, and a healthy link
stayed shut for 10 s. With urgency from 0.7 of the time, a busy link gave 0.54% of its attempts, which is over the
stated 0.5%. A station and a lead that restarted together still lost the evidence: see
joint-restarts-hide-noise.md.
