# A resized sstable is accepted

- **Found by:** the independent replication test, a model.
- **How it showed:** an sstable was replaced by a valid one of another node. The node logged nothing, answered `NOT_FOUND` for over 200 committed keys, and paid their retries again.
- **Cause:** Pebble's size check failed, which only made the file suspect. The examination of a suspect file verified checksums, and found them valid.
- **Fix:** every read of a file that has failed that check is a corruption error, from before Pebble opens. So is every read of a file whose size has changed since the process first opened it.
- **Test:** `TestValidTableOfAnotherSizeIsDamaged`.

## Rejected options and wrong guesses

- A valid sstable of exactly the same size stays undetected until an audit, because the `MANIFEST` has no checksum of a file.
