# Small damage retires a store or stops its node

- **Found by:** the independent disks test, a model.
- **How it showed:** a flipped bit in an sstable's properties, or an sstable that disappeared from a running node, retired the whole store. A flipped bit in `OPTIONS` made the node exit at every start.
- **Cause:** three errors had no case of their own. Pebble's table statistics report corruption without naming a file; a missing file counted as a lost store; and `OPTIONS` has no checksum.
- **Fix:** corruption in a background job is left to the scrubber, a missing sstable is damage of its key interval, and `OPTIONS` is deleted before Pebble opens.
- **Test:** `TestDamagedPropertiesBlockFailsNoBackgroundJob`, `TestTableThatDisappearsFromRunningEngineDamagesOnlyItsRanges`, `TestDamagedOptionsFileIsReplaced`.
