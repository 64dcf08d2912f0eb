# A damaged MANIFEST is found only at the next start

- **Found by:** the independent disks test, a model.
- **How it showed:** a bit flipped in the `MANIFEST` of a running node. The cluster counted as fully replicated until a restart beside a dead node retired the store. In a restored store, the same damage made the node panic at every start.
- **Cause:** the scrubber read only sstables. A restored store writes its ID last, so it lost only the ID, drew a new one and kept the old replicas.
- **Fix:** the file system wrapper keeps a checksum of what Pebble writes to the `MANIFEST`, and each pass of the scrubber compares it. The store retires once its ranges have a quorum without it. Rows without a store ID retire the store too.
- **Test:** `TestScrubberFindsDamagedManifest`, `TestStoreWithDamagedManifestRetiresOnceItsPeersAreUp`, `TestRowsWithoutStoreIDAreRetired`.

## Rejected options and wrong guesses

- The first fix read through the page cache, which always holds this file, so it missed damage on the disk itself. Each pass now evicts the pages first: `TestManifestIsScrubbedFromTheDisk`.
  Sstables are not evicted: that would cost the reads of hot rows, and their damage shows once they leave the cache.
- Making Pebble write a new `MANIFEST` would keep the store, but it has no call for that.
