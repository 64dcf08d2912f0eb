# A torn spare segment retires an intact store

- **Found by:** the independent durability test, a model.
- **How it showed:** after `memory_mib` was raised, a power loss kept the new size of a recycled log segment without its content. A later restart took the hole for corruption.
- **Cause:** a spare was extended under its old name, and startup trusted its size.
- **Fix:** a spare is renamed to `N.tmp` first, which startup deletes.
- **Test:** `TestInterruptedExtensionOfSpareLeavesNoHole`.
- **Cost:** one more sync of the log's directory per segment, in the background.
