# An import skipped a row that equalled the whole of an earlier file

**Found by** the independent test of the connectors, a model. A morning's file had one fee, and the evening's began with an equal fee under another `id`. The second import exited 0 without posting it.

**Cause.** The default identity of an import was the hash of its first transfer without the `id`, so the evening's file counted as the morning's with a row added.

**Fix.** The identity covers the normalized `id`. The file is then another import, and is refused until flags say that its row is no copy. If only the identity without the `id` has begun, [the file is refused too](import-after-earlier-release.md).
Files without IDs still cannot be told from a continuation.

**Cost.** Two more calls. A file whose first `id` was changed or removed is refused, unless it names its `--import-id`.

**Test.** `TestImportDoesNotSkipAnEqualFirstRowWithAnotherID`.
