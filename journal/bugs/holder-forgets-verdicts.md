# A busy holder forgot the verdicts that two old disks needed

**Found by.** A review of the guarantees, which listed it as a limit.

**How it showed.** Both nodes came back with disks from before a verdict. The holder still ran, but had finished 16,384 other orders, so look-ups said `unconfirmed`.

**Cause.** The verdict was kept only in the order's `Past`, which also has its terms and cursor, and so needs a low bound.

**Fix.** The holder also keeps each verdict in 16 bytes, under a digest of the order's name and opening. It keeps them for the retention time, and at least the last 2,097,152.
Keeping only the failures would be smaller, but would take an absence for a fulfilment.

**Cost.** A client needs 16 bytes for each order of the last one or two retention times, and at most 64 MiB. A packed verdict does not answer for another admission of the same request, as a `Past` does.

**Tests.** `test_a_holder_recalls_a_verdict_that_later_orders_have_crowded_out` in tests/virtual/test_patient_answers.py fails without the fix. tests/client/test_past.py tests the table.
