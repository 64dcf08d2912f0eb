# A hung read stopped a new backup writer

**Found by** a model, as an unproven lead.

**How it showed.** With a FIFO in place of a bundle, a new `backup run` released no checkpoint in 80 s.

**Cause.** The first round repeats the scan's last steps, and a read in a directory had no timeout.

**Fix.** The writer's reads end after 30 s, as on S3. The file then counts as unreadable, and is stored again. That run now releases a checkpoint after 62 s.

At first only the scan drew that conclusion, so a hung `checkpoint` or `manifest` failed every round. The model that reviewed the fix found that. The store now does it for all of the writer's reads.

**Test.** `TestFileWhoseReadsHangCountsAsLost`.

**Cost.** A goroutine per read, and a thread per hung read, up to 1,024. A hung write still stops its round, because an abandoned write could replace a later one.
