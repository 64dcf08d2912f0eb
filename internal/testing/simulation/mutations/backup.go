package main

const (
	backupDirectory  = "internal/operations/backup"
	restoreDirectory = "internal/operations/restore"
)

func init() {
	mutations = append(mutations, []mutation{
		{
			"backup_reads_request_ranges", "internal/domain/backupsource", "backup",
			":= cmp.Or(s.log.GetLastHead().UncommittedFrom, math.MaxUint64)",
			":= uint64(math.MaxUint64)",
		},
		{
			"backup_waits_for_sealer", backupDirectory, "backup",
			"if prepared.CurrentTimestamp >= w.sealTimestamp+sealingStallSpan {",
			"if false {",
		},
		{
			"backup_refusal_without_lock", "internal/kv/txn", "backup,gateway_crash,gateway_pause",
			"row := &a.secondaries[index]; !a.needsLock(row) {",
			"row := &a.secondaries[index]; true {",
		},
		{
			"backup_omits_cancellations", "internal/kv/txn", "backup",
			"request.State > mvcc.RequestCommitted &&",
			"request.State == mvcc.RequestRefused &&",
		},
		{
			"backup_copy_confirms", backupDirectory, "backup",
			"case isCopy(next, locationID, w.attachment.epoch):",
			"case false:",
		},
		{
			"backup_delayed_detach", "internal/domain/backupsource", "backup",
			"if current.Epoch != request.Epoch {",
			"if false {",
		},
		{
			"backup_attaches_with_old_checkpoint", "internal/domain/backupsource", "backup",
			"			current.BackupID, current.Epoch, current.FirstTimestamp = request",
			"if current.BackupID == 0 { head, _ := s.log.ReadHead(task, deadline); head = cmp.Or(head, s.log.GetLastHead()); current.Release = sealer.Release{SignedCheckpoint: head.SignedCheckpoint, TreeSize: head.Tree.Size, Timestamp: head.Timestamp} }\ncurrent.BackupID, current.Epoch, current.FirstTimestamp = request",
		},
		{
			"backup_restores_killed_round", restoreDirectory, "backup",
			"if signed.Timestamp == s.manifest.Timestamp && signed.Timestamp == s.manifest.GetRecoveryPoint() {",
			"if signed.Timestamp >= s.manifest.GetRecoveryPoint() {",
		},
		{
			"backup_overlapping_restores", restoreDirectory, "backup",
			"s.Store.CreateFile(backupformat.RestoredMarkerPath,",
			"s.Store.WriteFile(backupformat.RestoredMarkerPath,",
		},
		{
			"backup_killed_restore_blocks_retry", "internal/operations/backupformat", "backup",
			`case restoreID != "" &&`,
			"case false &&",
		},
		{
			"backup_confirms_after_restore", backupDirectory, "backup",
			"err := backupformat.CheckNotRestored(w.Store); err != nil || !stored",
			"err := error(nil); !stored",
		},
		{
			"backup_scan_ignores_lost_segment", backupDirectory, "backup",
			"	if !backupformat.IsLost(err) {\n		return err\n",
			"	if true {\n		return nil\n",
		},
		{
			"backup_restore_repeats_timestamps", restoreDirectory, "backup",
			"uint64(max(startTime.UnixNano(), 1))",
			"1",
		},
	}...)
}
