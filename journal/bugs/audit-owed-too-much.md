# The audit owed orders that no link could serve

**Found by.** The random mixes 9028, 9175 and 31020 of `benchmarks.policy.mixes`, in which the audit reported `share_denied`. In the first two a sync takes about 9 ms.

| Experiment | Result |
|---|---|
| Mix 9028's orders, one at a time on an idle link, with a low confidence | 706 of 794 were fulfilled. They ask for 95%, so the refusals are right. |
| Mix 9175 with only its modest application | The audit still reported it. It owed both orders of each burst of two, and only one fits. |
| Mix 9175 with the other application thinned to exactly an equal share, once the audit knew the disk | The audit still reported it. The modest application got 107 orders, against 89 in the whole mix and 166 alone. |

**Cause.** The audit took every disk to be quick. And it took every bunch of orders for a flood, which may be in nobody's way, even if their application was within its share.

**Fix.** The audit reads the disks' speed from the quickest quarter of a link's acknowledgements, and allows for that, [within limits](../changed-tests.md#changes-for-040). An admitted order may be in the way if its application got at most its share
within 3 s of it, and asked for at most twice that.

**What failed.** We first blamed the policy for mix 9175. A smaller allowance for luck gave the modest application 100 orders. Sharing only the time that the link really serves gave it 85. The audit reported both.

**Mix 9190.** Its goodput of 0.02, where 0.3.0 had 0.72, is no wrong answer: its sets are told 0.86, achieve 0.89, and ask for 0.95. They take all four qubits, last 15 ms and are held for 20 ms. So they get no
[set timer](../set-timer.md), and each hand-over waits for the device's answer. With a set timer the goodput is 0.65.

**Test.** tests/audit/test_fair_shares.py and tests/virtual/test_open_mixes.py.
