# Checking the upgrade to 0.4.0

**Problem.** `tests/upgrade` opens kept files, but runs no earlier release. So these model-run checks installed each release, and used real processes. The new code was bbc246f4.

| Check | Result |
|---|---|
| A hub of 34 links with finished and open orders, from a2db86f, c0a837b (with hub ledgers), 1aaec6d and 8817f4e. Each was killed, and also stopped cleanly or restored from backups. | Look-ups, cursors and unsaved outcomes were all there, and the hub got workers. Open orders carried on, except from backups, as the manual says. |
| The changelog's steps on three loopback hosts, then `takeover setup`, then going back | They work. A client of 0.3.0 that ran throughout had its key order fulfilled. The first steps [could not go back](bugs/copy-of-data-cannot-go-back.md). |
| The commands of 0.3.0's manual, its driver, and a rotation that it had begun | They work, and none of about 500 JSON keys, columns and metrics is gone. |
| 73 tests of 0.3.0's manual, examples and clients, on the new library | One fails, as it expects the qlink adapter to refuse a request that it now serves. |
| The same with 0.3.0's library and new nodes | One failed, in one run of three. See below. |
| 0.3.0's independent check, with its library and JSON client and new nodes, four times for 90 s at the lowest priority | One run passed, as did old nodes beside it. Two broke check 5.5, with many refusals for `cpu`. In one, the old client told a failure 5.5 ms late. Two of those three were at earlier commits. |
| `make demo` in a clean clone; wheel and git installs on Python 3.11 and 3.15 | They work. So did the oldest allowed dependencies, at an earlier commit. |

**Not explained.** A repeated ID once took over a measured order from a holder of 0.3.0 that the test had only paused. The disks show that the holder had not let go. The node then
allows a take-over only if the new client says that the holder's lifeline is dead, so the holder's process had probably died. It did not happen again in 192 tries.
We later tried 60 more, with 0.3.0's library on both sides and the nodes of 0.5.0, and checked that the holder still ran. Each repeat raised `HeldElsewhere`. In three controls a SIGHUP ended the paused holder,
and each repeat took the order. The kernel sends that signal to a paused process whose group is orphaned, so it is a possible cause, but nothing shows that it was this one.

**Kept networks no longer depend on the date.** Their open orders have deadlines of a week, and a link's clock follows the wall clock after a reboot. So the tests now set those clocks, to
a second after the release stopped, or to a reboot a year later.
