# No archive repair began after the only node of b2df62df was erased

**Found by** the independent test of recorded histories in upgrades, a model. It is a gap in the [archive repair](upgrade-deleted-archived-requests.md).

**How it showed.** One node of a ledger of 9867983 ran b2df62df, and sent a snapshot of a cold range while the third voter was down. It then returned to 9867983 with an empty disk.
After the upgrade no repair began, and 338 to 803 of 1,200 keys changed their outcome.

**Cause.** The gateways skip the repair if no present data directory has run b2df62df. The receiver of the snapshot ran 9867983, which records nothing about its sender.

**First fix.** The gateway setting `force_archive_repair`. Repairing every upgraded ledger would have added the repair's outage to each direct upgrade. But an option fixes no loss, and it had to precede the first upgraded gateway.

**Fix.** Every upgraded ledger is now [reviewed while it posts](archive-repair-stopped-posting.md), and the setting is deleted.

**Test.** `TestNewKeysPostWhileLostRowsAreRestoredFromTheEvidence`.
