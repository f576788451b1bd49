# An order that raised `Unanswered` was billed as failed

**Found by.** an independent test of the operator's tools, which restarted `entlink up` under load

**How it showed.** A few such orders counted as `failed`, not `failed_or_refused`.

**Cause.** The node took its own sending of `acknowledged` as proof that the client had it, even against the holder's word.

**Fix.** A verdict that names its submission is of an order that its client never saw acknowledged, and is recorded as perhaps refused. Believing it in `statements.verdict` was not enough: for a paused client the node has spoken first. So a late verdict corrects that too, and of two equal failures the doubtful one now wins a merge.

**Test.** `test_an_order_whose_acknowledgement_came_too_late_is_not_billed_as_failed` in tests/virtual/test_usage_proofs.py.

**What stays.** A client that dies before it says so looks like one that read the acknowledgement and then died. Its order counts as `failed`.
