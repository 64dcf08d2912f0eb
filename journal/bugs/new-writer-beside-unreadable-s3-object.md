# A new writer failed beside an unreadable object on S3

**Found by** the developer who fixed [the same fault for a running writer](unreadable-s3-manifest-stops-receipts.md), a model.

**How it showed.** A `backup run` that started while S3 answered each read of `checkpoint` or `manifest` with status 500 failed every round, so no receipt was released.

**Cause.** A write of those files names the version that it replaces, and a new writer knew none.

**Fix.** The writer takes the checkpoint's version from its metadata, checks that it still holds the lock, and stores the manifest's copy of the checkpoint.

The manifest is still not replaced, on purpose. It alone has the backup's ID, attachment and attestation, and a later read may succeed. A damaged manifest on a disk is
refused in the same way. The error now names the remedy.

The independent test of this fix, a model, found that the writer still fails if the metadata is unreadable too. It cannot know the version then, so that error now names the remedy as well.

**Tests.** `TestNewWriterKeepsACheckpointWithoutMetadata`, and `TestNewWriterReplacesAnUnreadableCheckpoint` and `TestNewWriterKeepsAnUnreadableManifest`, the two cases of the former expected failure.
