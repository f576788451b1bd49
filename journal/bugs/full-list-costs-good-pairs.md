# A full list of lost runs cost good pairs

**Found by.** It was a known part of the design for [any number of lost runs](../outcomes.md#any-number-of-lost-runs).

**How it showed.** With 150 unsettled runs, a client reported every further pair as lost, so that it joined the last run.

**Cause.** The list was bounded at the client, where the runs already exist. Holding the `ack` back there can deadlock, and it
leaves the two applications with different pairs if the order then fails.

**Fix.** The link stops making runs before the list is full, and the client gives up nothing.

- The lead cannot see the runs of an application that does not acknowledge, and after a wipe neither can that application's node. But each
  such run takes a restart, so the epochs with unacknowledged pairs bound them.
- A full stop would deadlock a measured order, since a void is saved with a later block. So a crowded order goes on with one batch at a time.
- A standing order can stop fully, since its missed periods are blocks too. Its client repeats its `ack` to say that voids are saved.
- An application needs no void for pairs that it has lost itself.

**Wrong guess.** We expected a settlement to lag by about three runs. The search found two orders that still overflowed: one end lost
every set, and its one growing run held the settlement at that run's start. The saved part of a run now counts.

**Cost.** An application that acknowledges nothing through 140 restarts now has its order paused until it does.

**Test.** tests/virtual/test_lost_runs.py, `test_runs_that_are_lost_while_an_application_saves_nothing` and
`test_a_standing_order_gives_up_no_set_while_its_runs_cannot_be_settled`.
