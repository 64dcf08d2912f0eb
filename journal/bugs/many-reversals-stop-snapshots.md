# Many reversals or captures stopped all snapshots

**Found by** the independent test of snapshots and the independent review, a model.

**How it showed.** After 1,000 partial reversals of a transfer with 128 postings, every snapshot failed with "a file of the snapshot has 17960881 bytes". The captures of an open hold did the same.

**Cause.** All records of one transfer or hold are one row, a chunk was one file, and a file has at most 16 MiB.

**Fix.** A larger chunk is cut into several files, below the level of rows, so it covers every table. Each file begins with the cutoff, so two snapshots share none by accident.
Every snapshot that could be written before keeps its bytes, which `backup verify` compares. A backup that was stuck continues by itself.

**Test.** `TestRowOfALeafTableCanExceedTheSizeOfAFile`.

**Cost.** Earlier releases cannot verify a backup with such a snapshot. A row is still held in memory as a whole, and written again whenever its chunk changes.
