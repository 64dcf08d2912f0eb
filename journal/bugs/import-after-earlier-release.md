# An import skipped a row that equalled one of an earlier release's import

**Found by** the independent test of the importer's fixes, a model. The previous release had imported a fee. A file that began with an equal fee under another `id` exited 0 without posting it.

**Cause.** The identities of earlier releases do not cover the `id`, and the command adopted such an identity silently, so that their imports would resume.

**Fix.** The ledger cannot tell the two cases apart, so the file is refused. The error names the `--import-id` that continues the earlier import, and the flags that post the row.

**Cost.** A file with a first `id` needs that `--import-id` to resume, repeat or extend an import of an earlier release.

**Test.** `TestImportWithAnIDContinuesOneWithoutOnlyByItsFlag`.
