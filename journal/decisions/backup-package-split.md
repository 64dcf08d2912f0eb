# Splitting the package `backup`

**Problem.** One package of 6,000 lines held the stores, the file format, the writer, the restore and the replay of records. Each could reach the others' state: the parallel
restore changed the staging's tables directly, and the rounds and the scan, which run concurrently, shared the 22 fields of `Writer`.

**Result.**

| Package | Job |
|---|---|
| `objectstore` | Directories and S3, with retries and the writer's lock |
| `backupformat` | The manifest, segments and markers |
| `backup` | The writer. The rounds, the scan and the writes of the manifest each have their own state, and the first two meet only in `sharedState`. |
| `restore` | Every reader: verification, local and parallel restore, and the supply of a range recovery |
| `logapply` | Records to `mvcc` operations, and those to rows |

The writer and the restore do not import each other. The files of a backup did not change.

**Rejected.** Leaving the format in `backup` would have made every reader depend on the writer. A package of its own for the parallel restore would have had to export
most of `source`; it should rather become the only restore, with one machine as a special case. That was not tried.
