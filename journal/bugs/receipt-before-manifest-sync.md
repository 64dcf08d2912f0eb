# A receipt was released over an unsynced manifest

**Found by.** The independent durability test, a model.

**How it showed.** The sync after the manifest's rename failed, or the writer was killed before it. The next round released a receipt, and after a
power loss the restore lacked that transfer.

**Cause.** A round took a manifest that it could read for a stored one, and had nothing to write.

**Fix.** A writer confirms only a manifest that it has itself written successfully. An export also syncs the directories of the bundles and the
checkpoint that it reuses.

**Test.** `TestUnsyncedManifestIsWrittenAgainBeforeARelease`, `TestReusedFilesAreSynced`.

**Cost.** One write at each start, and directory syncs when an export resumes.
