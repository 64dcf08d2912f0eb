# An excision drops intact rows

- **Found by:** the independent replication test, a model.
- **How it showed:** a second block failed on one disk while the first was repaired. About 1,660 of 2,000 committed request keys became `NOT_FOUND`, their retries paid again, and `status` was healthy.
- **Cause:** Pebble 2.1.7 ignores the error of its seek at the cut of an excision, and drops that side of the sstable. We knew that, and made the same seek beforehand, which says nothing of a later read. The garbage collection of runs uses the same function, and needs no earlier damage.
- **Fix:** every failed read of an sstable, whatever its error, checks whether it belongs to such a seek. If so, the node restarts in place before Pebble writes the `MANIFEST`. The earlier seek remains, so only a block that fails in between costs a restart.
- **Test:** `TestReadErrorAtAnyMomentOfExcisionHidesNoRow` fails each read of an excision in turn, with `EIO`, another error, a short read and a flipped bit.
- **Cost:** a restart in that rare case. The check matches the names of two functions of Pebble in the call stack; the test fails if an upgrade renames them.

## Rejected options and wrong guesses

- **Stop on any corruption event during the excision.** Compactions fail on the known damage all the time, so most repairs would restart the node.
- **Compare the sstables afterwards.** Readers and a crash can see the hole first.
- **Return an error from the callback.** Pebble has none that can, and a panic leaves its commit pipeline blocked.
- **A newer Pebble.** 2.1.7 is the newest release.
