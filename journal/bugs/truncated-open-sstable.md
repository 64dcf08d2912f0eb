# An sstable that shrank while open stopped the node

- **Found by:** the independent data path test, a model.
- **How it showed:** the node exited with `EOF` from a scan, instead of rebuilding the affected replicas. A merge did the same.
- **Cause:** the size of an sstable was compared only when it was opened. A later short read returned a bare `io.EOF`, which five callers did not take for damage.
- **Fix:** the file wrapper, through which every read of an sstable passes, reports a short read as corruption. Widening the test in each caller was rejected: Pebble would still not have named the file as suspect.
- **Test:** `TestTableThatShrinksWhileOpenIsDamaged`.
- **Cost:** none.
