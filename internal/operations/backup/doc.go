// Package backup copies a ledger continuously to a directory or an S3-compatible store, and builds
// the data directories of a new cluster from such a copy. docs/backup.md describes both.
//
// A backup is an export of the sealed log (package tiles), segments with what that log lacks, and a manifest.
//
// Invariants of the protocol, and where each is maintained:
//
//  1. Snapshot. Only the manifest commits a round. A restore has no record that committed after the
//     manifest's recovery point, and all refusals and cancellations that began before it (recovery_point.go).
//  2. Release. While the manifest says that it is attached, it covers every released checkpoint. It says so
//     only after the cluster does, and stops before the cluster does (attachment.go, sealer.Attachment).
//  3. Location. A backup ID belongs to one location, so a copy never confirms for the original (attachment.go).
//     A location belongs to one cluster (owner.go).
//  4. Fence. One restore creates the marker and then reads the manifest. A round or a detach writes the
//     manifest and then reads the marker. At least one of the two sees the other and stops (fence.go).
//  5. Integrity. A writer confirms nothing while it or an earlier one knows of a lost file (scan.go, scan_position.go, loss_record.go).
//  6. Progress. A round reads only the oracle, the journal and the evidence of its interval. If an
//     unavailable request range stops the sealer, it copies the outcomes beyond the checkpoint (unsealed.go).
//  7. Time. A restored cluster issues timestamps only above those of the old one (start_timestamp.go).
//  8. Authenticity. A gateway signs the list of what the log lacks, and extends it only without a gap (attestation.go).
package backup
