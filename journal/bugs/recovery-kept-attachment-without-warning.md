# A range recovery kept an ended attachment without a warning

**Found by** the independent test of repeated keys, a model, on real processes.

**How it showed.** The journal's survivor had missed `backup detach --lost`. A recovery with that backup and `--without-backup` printed no warning, and no receipt was served afterwards.

**Cause.** `--lost` leaves the manifest attached, and the replay took that for a confirmation of the survivor's attachment.

**Fix.** With `--without-backup`, the command warns whenever it keeps an attachment that the gateways cannot confirm.

**Cost.** None.

**Test.** `TestRecoveryWithoutBackupReportsAttachmentThatOnlyItsManifestConfirms`.
