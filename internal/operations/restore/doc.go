// Package restore reads a backup: it verifies it, builds the data directories of a new cluster from it, or supplies
// its outcomes to a range recovery. docs/operations/backup.md describes the procedure.
//
// Invariants of a restore, and where each is maintained. Options.AllowsFork waives 2 to 4.
//
//  1. Snapshot. It has no record that committed after the manifest's recovery point, and all refusals and
//     cancellations that began before it (recovery_point.go).
//  2. Consent. It omits an attempt that may have been acknowledged only after the operator has accepted that (restore.go).
//  3. Fence. It publishes no cluster while an old gateway may be running (gateways.go). It creates its marker and then
//     reads the manifest, and a writer does the reverse, so at least one of the two stops (fence.go).
//  4. Origin. A copy of a backup may be old, so it needs Options.IsMoved (original.go).
//  5. Time. The new cluster issues timestamps only above those of the old one (start_timestamp.go).
//  6. Authenticity. The manifest, and the outcomes that the signed log lacks, match their attestation (attestation_check.go).
//     Without one, the identities and the gateways need another source (identities.go, gateways.go).
//  7. Request keys. After a restore from a snapshot, the key index has every request of the backup before any node starts
//     (snapshot_keys.go).
//  8. History. Only the records that the snapshot's tree has, and as many refusals and cancellations as it counts, are attached to
//     that cluster, and only after their whole interval is verified (history.go).
//  9. State. A snapshot is used only if this restore or an earlier verification has computed it from the log (snapshot_trust.go).
package restore
