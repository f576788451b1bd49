# A hub never mended its deleted directory

**Found by** an independent test of the fix for deleted logs.

**How it showed.** After `data/a` was deleted, a node with two workers refused all orders, and a clean restart lost 200 unsaved outcomes.

**Cause.** `Directory` made only its own folder again, and a worker's is two levels down. No process looked after the hub's own `lock` and `archive.db`.

**Fix.** One function makes and flushes all missing folders, at a start and later. The foreman holds the node's folder as a `Directory`, and mends it. It therefore wakes every 2 s, where it slept before.

**Tests.** `test_deleted_parents_are_made_again_too` and `test_a_hub_makes_its_deleted_folder_again`.
