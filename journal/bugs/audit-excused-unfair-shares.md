# The audit excused what the promises do not

**Found by.** Comparing the audit with the five promises.

| It passed | Now |
|---|---|
| A fifth of a modest application's orders unserved, or any 2 s of them | A tenth where only immodest orders are ahead, and 1 s |
| Any refusal for `cpu` | Not if a heavier user was served meanwhile |
| Whatever followed from weights or another reserve | It reads them from `sharing` records, which the virtual cluster writes |
| Any set or hold refused beside a standing order | It is owed like any other order |
| A standstill beside a standing order, unless 1/16 of the link would have ended it | The reserve; its square only beside two applications' |
| Failures in the first 2 s of a slow spell | 50 ms and four times the delay |

The independent check no longer leaves out counter-offers that are refused for `cpu`. It waits as told, and asks again.

**Tried.** A tenth for all owed orders. That reports a fair queue under 20 equal applications at 1.5 times its capacity, as those that were
lucky lately look modest.

**Left.** A refusal for `cpu` among equals stays unverified. An expected failure wanted none where 16 equal flows ask for more orders
than two CPUs can play, which nothing could give. The test that the heaviest users go first is audited in its place.
The audit also does not know a disk that is always slow. With syncs of 7 ms it owes measured orders of 100 ms that are refused for `disk` (mix 31020).

**Test.** tests/audit/test_fair_shares.py and test_not_starved.py.
