# Bills and a limit's debt went by an application's name alone

**Found by.** A test that followed the guide on real processes, and then a search for tables that have only the name.

**How it showed.** A tenant's bill included the orders of a removed namesake, in one `complete` row. A new application with limits was refused for what its namesake had used.

**Cause.** The store has each order's `app_id`, but summed the operator's rows by name. The calendar kept its meters by name.

**Fix.** Both go by name and ID. Rows of usage and of orders show `app_id`, and `entlink usage` says which rows are a former application's.
A label such as `key (removed)` was not chosen, as a closed month's bill would then change when its tenant leaves.

**Test.** `test_a_bill_keeps_namesakes_apart` in tests/records/test_questions.py, and tests/virtual/test_namesakes.py.

**Cost.** CSV has one more column, at the end. Namesakes from before 0.6.0 still share a row, as the usage of that time has no IDs.
