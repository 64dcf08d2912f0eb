# A writer's first manifest passed for an old copy

**Found by** a model, as an unproven lead.

**How it showed.** A `backup run` whose clock was 20 s behind the store's was killed after its first round. The restore of the intact backup was refused until `--moved`.

**Cause.** The writer learned the offset of the store's clock from its previous manifest, and took zero for the first. By reading, a clock that was ahead let a mirrored copy of that manifest pass for as long.

**Fix.** Before its first manifest, and after a failed one, the writer measures the offset with an empty file. Writing the manifest twice would leave the wrong one after a kill.

**Test.** `TestFirstManifestOfAWriterWithASlowClockIsNoOldCopy`.

**Cost.** One file is written, examined and removed per start of a writer.
