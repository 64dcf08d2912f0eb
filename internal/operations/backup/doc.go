// Package backup copies a ledger continuously to an objectstore.Store. Package backupformat defines the files, and
// package restore reads them. docs/operations/backup.md describes all three.
//
// Invariants of the writer, and where each is maintained:
//
//  1. Snapshot. Only the manifest commits a round, after all the files that it covers (writer.go).
//  2. Release. While the manifest says that it is attached, it covers every released checkpoint. It says so
//     only after the cluster does, and stops before the cluster does (attachment.go, sealer.Attachment).
//  3. Location. A backup ID belongs to one location, so a copy never confirms for the original (attachment.go).
//     A location belongs to one cluster (owner.go).
//  4. Fence. A round or a detach writes the manifest and then reads the marker of a restore, which does the
//     reverse. At least one of the two sees the other and stops (writer.go, attachment.go).
//  5. Integrity. A writer confirms nothing while it or an earlier one knows of a lost file (scan.go, scan_position.go, loss_record.go).
//  6. Progress. A round reads only the oracle, the journal and the evidence of its interval. If an
//     unavailable request range stops the sealer, it copies the outcomes beyond the checkpoint (unsealed.go).
//  7. Authenticity. A gateway signs the list of what the log lacks, and extends it only without a gap (request_copy.go).
//  8. State snapshots. A catalog is signed after all its files are stored, and counts once a manifest has it. Files are removed
//     only after a stored manifest has dropped them. No round waits for a snapshot (snapshots.go, snapshot_repair.go).
package backup
