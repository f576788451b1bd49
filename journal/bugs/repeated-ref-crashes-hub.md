# Three requests with one `ref` ended a hub

**Found by** an independent test of hubs in 0.4.0.

**How it showed.** An application sent two `look_up`s and an `inspect`, all with `ref` 1. A worker raised `IndexError`, the hub exited, and other applications lost their qubits.

**Cause.** The switchboard matched the lanes' answers to a gathered request by the client's `ref`. The `inspect` so gathered two `status` events, and no report.

**Fix.** The lanes get each gathered request under a `ref` of the switchboard's own, and the joined answer gets the client's back. Those `ref`s count up from a secret of 56 random bits, which no client is ever sent.
An exception in a switchboard now closes only its connection. One that comes out of the node's own handlers still ends the node, since it may have left shared state half changed.

**What was set aside.** Renumbering every request would need no secret. But `operate` and `run_program` need the client's `ref` to tell a repeat, and the home would have to read every answer.

**Tests.** `test_requests_with_one_ref_each_get_their_own_answer` in tests/virtual/test_hub_as_one_node.py, whose random requests also repeat their `ref`s, and `test_an_error_in_one_switchboard_closes_only_its_connection` in tests/virtual/test_stalled_workers.py.
