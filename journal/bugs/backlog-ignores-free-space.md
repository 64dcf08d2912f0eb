# A snapshot's backlog could fill the disk

- **Found by:** reading the [fix that added the backlog](endless-snapshots.md), as an unproven lead.
- **How it showed:** with 300 KiB free, a leader wrote 475 KiB of backlog files for a slow follower. A full disk stops a node.
- **Cause:** the limit depended only on the sizes of the snapshot and of the memory.
- **Fix:** a file is written only if the free space exceeds all backlogs, twice the file, and twice the write-back buffers and the log. Otherwise the backlog ends, and its files are deleted.
- **Test:** `TestBacklogTakesAtMostHalfOfTheFreeSpace`.
- **Cost:** one `statfs` per file. On a nearly full disk, a follower can again need one snapshot after another.
