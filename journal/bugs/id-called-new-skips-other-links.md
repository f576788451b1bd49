# An ID that is called new can make a second order (open)

**Found by.** A reading of `is_first_with`. It was then shown on the virtual cluster, and not on real processes.

**How it showed.** One client chose the very ID that another client of its application would make up next. Their node came back with an empty disk, while that neighbour was paused for 0.5 s.
The other client then used the ID with another neighbour, and said `new_id`. That order was acknowledged too. Without `new_id` it is refused as `id_in_use`.

**Cause.** A node asks no other link about an ID that its client calls new. But [a client can speak only for itself](librarys-id-names-two-orders.md).
The library's IDs begin with 64 random bits, so the first client must have built its ID from one of the second's.

**An attempt.** The commit "Try asking every link about an ID that is called new" mends this case. But every order then waits for up to 1 s after a restart, if any neighbour is dead.
In five virtual runs, a sound link got 80 orders of 200 ms in that second. It acknowledged 5 of them, and acknowledges all 80 without the change.
`test_an_id_that_its_client_calls_new_waits_for_no_other_link` failed too. A fault must stay on its own links, so the change was undone.

**Test.** `test_an_id_that_another_client_chose_is_in_use_while_its_link_catches_up` is the expected failure.
