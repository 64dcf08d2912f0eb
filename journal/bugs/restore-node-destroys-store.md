# A parallel restore destroyed stores

**Found by.** The independent backup test, a model.

**How it showed.** New node directories were copied over those of the stopped cluster: `restore-node` deleted the old rows, kept the old log, and
exited with 0, and every node then retired its store. Separately, a node that was restored in `DIR.restoring/nodes` was deleted by the coordinator.

**Cause.** Both removals assumed that the files were the restore's own.

**Fix.** `PrefillStore` refuses a directory with a log, a retired store or a bootstrap manifest. `restore-node` checks that before its first task, and
refuses another node's `config.json` and a directory within a coordinator's. The coordinator deletes no work directory that has a finished node, which
a bind mount can still cause.

**Test.** `TestParallelRestoreDestroysNoStore`.

**Cost.** None.
