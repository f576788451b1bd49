# Usage seemed to count three orders too many as `failed_or_refused`

**Found by.** a check of groups under lost hosts and applications, once. Its record was not kept.

**What was tried.** An application at a node with three links ordered groups, two at a time, and wrote down each event at once. Its host or a neighbour's, or both, were killed every few seconds, and often the application too. Two runs of 90 s on real processes gave 2,954 such rows.

**What showed.** No order had two rows, every acknowledged order had one, and usage equalled the rows. None of the 2,954 had been acknowledged or refused in the application's record.
All but ten were legs that the library had cancelled before their answer, whose only event is their outcome. The other ten had no event at all, as happens when an application is killed just after it has placed a group. That leaves one such order on each link.

**Verdict.** The check was most likely wrong: a count of an application's answers misses both kinds, and each was a real order. The product is unchanged, and the known issue is closed. The independent check now compares the rows by name.
