# Open: two ends that start with unreadable archives never finish catching up

**Found by.** The seed search: `lifecycle` 15014337.

**How it showed.** Both nodes restarted while their reads failed, for 0.1 and 0.3 s. Each asked the other for its archive. They began to
catch up again once the reads worked, and were still `catching_up` at the run's end.

**Cause.** Traced only in part. The second catch-up finishes, but the lead's `Book.is_whole` stays false, and nothing starts a third.

**Why it stays.** No fix was tried.

**Test.** An expected failure in tests/virtual/test_open_seeds.py.
