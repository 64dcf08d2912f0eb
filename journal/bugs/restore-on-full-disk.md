# A restore hung or panicked on a full disk

**Found by.** The independent durability test, a model.

**How it showed.** `restore-node` failed 160 writes per second and ignored SIGTERM. `restore` panicked.

**Cause.** Pebble retries a failed flush without end, and the temporary databases had no handler; nor had those of the audit and of the unsealed
records. `PrefillStore` gave its engine no failure callback.

**Fix.** Package `scratchdb` opens all three. A background error deletes the database and exits with status 1. `PrefillStore` takes the command's
callback.

**Test.** `TestFullDiskEndsTheProcess`, `TestPrefillReportsAFailedCompaction`.

**Cost.** None.
