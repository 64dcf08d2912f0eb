# A new manifest took a partial export for a whole one

**Found by** the independent test of other testers' leads, a model.

**How it showed.** A partial backup lost its manifest, and the cluster then got its history. The next writer attached and released receipts, but no restore accepted the backup: it lacked the early bundles.

**Cause.** Only the manifest says that a backup is partial. A new one trusted every bundle below the export's checkpoint, and left them to the scan, which runs beside the rounds.
A whole backup that had lost bundles together with its manifest had the same gap.

**Fix.** The first round of a manifest checks all bundles that it did not copy itself, and repairs them, before it writes that manifest. The backup cannot attach before.

**Rejected.** A marker file for partial backups can be lost with the manifest. A probe of the first bundle misses a copy of the history that was half done.

**Test.** `TestNewManifestConfirmsNothingUntilTheExportIsWhole`.

**Cost.** After the loss of a manifest, the first round reads the whole export once. It already read all refusals from the cluster. A killed writer repeats the reading, but not the copying.
