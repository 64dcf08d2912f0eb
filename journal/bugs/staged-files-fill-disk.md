# A disk that a staged snapshot has filled never frees itself

- **Found by:** the independent durability test, a model, as an unproven lead.
- **How it showed:** with a file in `staging/` and no free space, each start failed.
- **Cause:** that directory was emptied only after Pebble had written a new `MANIFEST`.
- **Fix:** it is emptied first, under Pebble's lock.
- **Test:** `TestDiskThatStagedFilesHaveFilledOpens`.
- **Cost:** none.
