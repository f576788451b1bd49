# Tests that failed by luck

CI had refused three of five submissions for one or two of 13,000 tests.

## A sound link that said `link_noisy`

`test_a_link_waits_for_its_disk_through_a_second_take_over` had an order refused just after a node came back. We suspected a false alarm of the test pairs, but the answer was true.
The station had moved and both ends had restarted, so nobody knew the age of the link's tests. It then [vouches for nothing](bugs/reboot-leaves-link-noisy.md) until it has new ones, which took 10 to 40 ms here.
The helper `await_link` took `noisy` for ready. One test and a copy of the helper had each been mended alone.

There is now one helper. It waits while the link is untested, and fails at once if test pairs show noise. On a link of 220 pairs a second, the test failed 3 of 3 times before, and passed 3 of 3 after.

## A link that was ready on its old host

`test_a_host_that_most_others_cannot_reach_loses_its_parts_in_spite_of_its_lease` had an order refused as `link_down` in one run of the suite. It waited for the link as soon as etcd had the move, while the old copy of the node still ran.
By our reading it saw that copy's link ready, and ordered during the change. It now first waits for the old copy to end, which it demanded afterwards before.
A second reader agrees: the failed run's log has the refusal within 0.2 s of the take-over, before the last warden had the new version. Both demands remain.

## The runs

Each had 12 workers on 16 CPUs, with a load of 35 to 130, and its folders in memory. A preloaded library injected the stalls.

| Tests | Injected | Failures |
|---|---|---|
| 1,918, in the files that changed since 0.6.0 | nothing | The one above, before its fix. |
| 5,096, in all folders that use real processes | nothing | One, from a stray SIGHUP that the shell's end caused. |
| 1,554 that start a process, thread or socket | Syncs take 1 ms. Every 3 s the disk stalls for up to 300 ms, and each process for up to 100. | None. |
| 1,427 of those | The same disk. Recorders stall for up to 1 s in every 1.5, and nodes and stations for up to 60 ms in every 500. | Three, below. |
| 378: seven each of the newest tests and the expected failures on real processes | The same. | Three, in the last two rows below. |
| 4 of `node-memory-rises.py` | nothing | One passed, which fails CI. |

Stalling the service and sparing the test found more than stalling both.

| Test | Cause | Change |
|---|---|---|
| `test_usage_outlives_kills_lost_disks_restores_workers_and_removals` | It killed a node right after a removal, and met [an open bug](bugs/removed-link-stays-unverified.md). | It first waits for the link's bill. The bug has an expected failure of its own. |
| `node-memory-rises.py` | Its two nodes gained -12 to 440 kB in a minute, so both could be level. | It has six nodes, which must stay level for four minutes. In five runs, all 30 gained 8 kB or more in the first. |
| `test_a_late_answer_to_an_earlier_question_proves_nothing` | It gives the store 1 s to answer, and the recorder stood still for up to that long. | None. |
| `test_a_repeat_waits_for_a_holder_that_is_slow_to_find_its_restarted_node` | Nodes that stall so much refuse its 20,000 stored pairs. | None. |
| `test_a_call_that_waited_in_vain_is_listed_as_refused` | A stall left the call's last try unanswered at its deadline. | The call may end so. The refusals must be listed as before. |
| `test_a_cancel_by_its_id_ends_a_call_that_waits` | A new store that waits for its twin answers a look-up as busy, so the cancel raised `NodeBusy`, in 7 of 150 runs. | The test is unchanged. Such a store [now counts as away](bugs/new-network-doubts-unused-ids.md). |

## What reading found

- A part that moved could [meet another test's port](bugs/moved-part-meets-anothers-port.md).
- `test_every_port_follows_the_base_port` would fail if its random base was among the last ports, about once in 1,000 runs. It now starts from the first.
- The one Hypothesis test is derandomised, and no test draws from the unseeded `random` module.
- Counts of bytecodes depend on the caches that earlier tests have filled, but by 0.2% at most in the budgets. The tests that count pass with empty caches too.

## Orders on links that were not ready

A second search had a load of 60 to 170. Its best tool was a preloaded library that loses the datagrams of each new part's first 0.8 s, so that an order that does not wait for its link is refused.

| Tests | Injected | Failures |
|---|---|---|
| All 518 of tests/takeover, on a real disk | nothing | None. |
| The 111 of those that await a link | The stalls of the service, as above. Each link that seemed ready was watched for 2 s. | Two, in the first row below. No watched link changed its state, epoch or processes. |
| About 870 of 1,227 on real processes in tests/runtime, client, monitor and bench, on a real disk | The same stalls. | One, in the second row. |
| 42 of test_first_start.py | The same stalls, and its kills up to 2 s late. | None. |
| 231 of tests/takeover on real processes, after the first fix | Late links. | None. |
| 319, mostly of tests/runtime | Late links. | One, in the third row. |

| Test | Cause | Change |
|---|---|---|
| `test_a_host_whose_folder_may_be_from_an_earlier_stop_vouches_for_nothing` | It ordered once a restarted host's warden had reported, which says nothing of its links. | `finished_order` waits for its link. 15 of 15 cases of this test and the cut-off host's then passed under stalls. |
| `test_a_repeat_waits_for_a_holder_that_is_slow_to_find_its_restarted_node` | The new link refused the holder's order, and the test took the holder's exit for its stop. In 40 runs under stalls it then failed 3 times, and passed 3 times with no holder. | The holder orders until it is admitted, and must have stopped. 60 of 60 passed. |
| `test_parts_move_back_to_a_host_that_was_only_paused` | It waited for one link and ordered on another. | `fulfil` waits for its link. 8 of 8 passed. |

By reading, `await_link` could also believe a node that had yet to notice its peer's restart. It now asks that node again after the peer.

## What is left

The drills, the long runs and the newest Python were not repeated. Four runs say little of a test that fails once in a hundred. Late links were not tried on tests/bench, or on most of tests/client and tests/monitor.
