package main

// mutation is a deliberate bug: original, which must occur exactly once in file, becomes replacement.
type mutation struct {
	name, file string
	// faults, if not empty, are the only faults to inject. They expose the bug within fewer seeds.
	faults                string
	original, replacement string
}

var mutations = []mutation{
	{
		"no_log_sync", "internal/raftlog/log.go", "cluster_power_loss",
		"err := l.current.writeAndSync(output, l.offset)",
		"_, err := l.current.file.WriteAt(output, l.offset); l.current.fileBytes = max(l.current.fileBytes, l.offset+int64(len(output)))",
	},
	{
		"acknowledge_before_log_write", "internal/multiraft/log_writer.go", "power_loss,slow_disk",
		"if batch := s.findUnsyncedBatch(log); batch == nil {",
		"if batch := s.findUnsyncedBatch(log); batch == nil || !r.isLeader() && r.leaderID != 0 {",
	},
	{
		"ignore_log_error", "internal/multiraft/log_writer.go", "io_error,node_kill",
		`s.checkIO("append to log", w.log.Append(header, records))`,
		"_ = w.log.Append(header, records)",
	},
	{
		"old_disk_votes", "internal/liveness/monitor.go", "old_disk",
		"if incoming.witnessedCounter > m.options.Counter {",
		"if false {",
	},
	{
		"no_oracle_quorum_check", "internal/multiraft/requests.go", "half_open_connections",
		"r.raft.ReadIndex(binary",
		"if r.descriptor.StartKey[0] == 2 { r.readBatches[len(r.readBatches)-1].index = r.applied.index; r.store.executable.add(r); return }\nr.raft.ReadIndex(binary",
	},
	{
		"no_read_quorum_check", "internal/multiraft/requests.go", "half_open_connections",
		"r.raft.ReadIndex(binary",
		"if !r.isSystem() { r.readBatches[len(r.readBatches)-1].index = r.applied.index; r.store.executable.add(r); return }\nr.raft.ReadIndex(binary",
	},
	{
		"oracle_ignores_limit", "internal/oracle/state_machine.go", "clock_jump,node_kill",
		"m.leader = &leaderState{lastTimestamp: m.limit}",
		"m.leader = &leaderState{}",
	},
	{
		"no_epoch_check_on_arrival", "internal/multiraft/requests.go", "split",
		" || r.descriptor.Epoch != request.Epoch:",
		":",
	},
	{
		"no_epoch_check_at_apply", "internal/multiraft/execution.go", "split",
		"isCurrent := operations.ReadUvarint() == r.descriptor.Epoch",
		"isCurrent := operations.ReadUvarint() > 0",
	},
	{
		"no_rollback_mark", "internal/mvcc/request.go", "gateway_stall",
		"if attempt.StartTimestamp <= stored.StartTimestamp {",
		"if false {",
	},
	{
		"commit_without_primary_lock", "internal/mvcc/request.go", "gateway_stall",
		"		return m.rollBackRequest(key, final.StartTimestamp, result)",
		"if stored := m.loadRequest(key); !stored.State.IsFinal() && held == nil { m.storeRequest(key, &final); return appendStatus(result, StatusOK) }\nreturn m.rollBackRequest(key, final.StartTimestamp, result)",
	},
	{
		"no_request_key_check", "internal/mvcc/request.go", "",
		"	if stored.State.IsFinal() {\n		return appendFinal(result, &stored)\n	}\n	if attempt",
		"	if attempt",
	},
	{
		"cancel_overwrites_outcome", "internal/mvcc/request.go", "",
		"	if !stored.State.IsFinal() {\n",
		"	if stored.State != RequestCommitted {\n",
	},
	{
		"no_fingerprint_check", "internal/txn/transaction.go", "",
		"!bytes.Equal(request.Fingerprint, t.Fingerprint)",
		"bytes.Equal(request.Fingerprint, nil)",
	},
	{
		"no_duplicate_commit_check", "internal/mvcc/account.go", "",
		"if entry.CommitTimestamp <= a.head.commitTimestamp || index > 0 && a.entries[index-1].CommitTimestamp == entry.CommitTimestamp {",
		"if index < a.numberedCount {",
	},
	{
		"roll_forward_other_attempt", "internal/txn/transaction.go", "",
		"request.State == mvcc.RequestCommitted && request.StartTimestamp == startTimestamp {",
		"request.State == mvcc.RequestCommitted && request.Timestamp > startTimestamp {",
	},
	{
		"read_ignores_locks", "internal/mvcc/history.go", "",
		"return timestamp > target.head.commitTimestamp &&",
		"return timestamp == 0 &&",
	},
	{
		"debit_ignores_other_debits", "internal/mvcc/account.go", "",
		"unlocked := available - target.debitSum",
		"unlocked := available",
	},
	{
		"inexact_refusal", "internal/txn/refusal.go", "",
		"		if refusal.Reason != 0 {\n			a.storeRefusal",
		"		if refusal.Reason == 0 && adds[0] != nil { refusal.Reason, refusal.AccountID = ReasonBelowMinimum, accountIDs[0] }\n		if refusal.Reason != 0 {\n			a.storeRefusal",
	},
	{
		"unknown_reported_as_not_attempted", "internal/txn/attempt.go", "",
		"transaction.finish(Result{Outcome: OutcomeUnknown, Err: err})",
		"transaction.finishUnattempted(err)",
	},
	{
		"sealer_does_not_close_tail", "internal/mvcc/evidence.go", "gateway_pause",
		"if start <= m.closedBound {",
		"if false {",
	},
	{
		"sealer_drops_carried_records", "internal/sealer/round.go", "",
		"query.MinTimestamp, carried = head.Timestamp+1, s.carried",
		"query.MinTimestamp = head.Timestamp + 1",
	},
	{
		"no_lock_resolution", "internal/txn/resolver.go", "gateway_crash",
		"if err != nil || orphan.Key == nil {",
		"if err != nil || orphan.Key == nil || commitTimestamp != 0 {",
	},
	{
		"no_snapshot_without_leader", "internal/multiraft/heartbeat.go", "split,empty_disk,isolation",
		"r.campaignCount >= missingCampaignCount",
		"r.campaignCount < 0",
	},
}
