package main

// mutation is a deliberate bug: original, which must occur exactly once in the package in
// directory and inside a function body, becomes replacement.
type mutation struct {
	name, directory string
	// faults, if not empty, are the only faults to inject. They expose the bug within fewer seeds.
	faults                string
	original, replacement string
}

// mutations has the bugs of the commit path. Each other file with bugs appends those of one topic.
var mutations = []mutation{
	{
		"no_log_sync", "internal/replication/raftlog", "cluster_power_loss",
		"err := l.current.writeAndSync(output, l.offset)",
		"_, err := l.current.file.WriteAt(output, l.offset); l.current.fileBytes = max(l.current.fileBytes, l.offset+int64(len(output)))",
	},
	{
		"acknowledge_before_log_write", "internal/replication/multiraft", "power_loss,slow_disk",
		"if batch := w.findUnsyncedBatch(log); batch == nil {",
		"if batch := w.findUnsyncedBatch(log); batch == nil || !r.isLeader() && r.election.leaderID != 0 {",
	},
	{
		"ignore_log_error", "internal/replication/multiraft", "io_error,node_kill",
		`s.checkIO("append to log", w.log.Append(manifest, body))`,
		"_ = w.log.Append(manifest, body)",
	},
	{
		"old_disk_votes", "internal/network/liveness", "old_disk",
		"if observedCounter > counter {",
		"if false {",
	},
	{
		"no_oracle_quorum_check", "internal/replication/multiraft", "half_open_connections",
		"r.raft.ReadIndex(binary",
		"if r.descriptor.StartKey[0] == 2 { q.batches[len(q.batches)-1].index = r.applied.Index; r.store.executor.executable.addReplica(r); return }\nr.raft.ReadIndex(binary",
	},
	{
		"no_read_quorum_check", "internal/replication/multiraft", "half_open_connections",
		"r.raft.ReadIndex(binary",
		"if !r.isSystem() { q.batches[len(q.batches)-1].index = r.applied.Index; r.store.executor.executable.addReplica(r); return }\nr.raft.ReadIndex(binary",
	},
	{
		"provisional_timestamp_needs_no_quorum", "internal/kv/router", "half_open_connections",
		"len(state.heldResponses) > 0 && state.isQuorum(state.confirmed) {",
		"len(state.heldResponses) > 0 && (state.descriptor.StartKey[0] == 2 || state.isQuorum(state.confirmed)) {",
	},
	{
		"provisional_read_needs_no_quorum", "internal/kv/router", "half_open_connections",
		"len(state.heldResponses) > 0 && state.isQuorum(state.confirmed) {",
		"len(state.heldResponses) > 0 && (state.descriptor.StartKey[0] != 2 || state.isQuorum(state.confirmed)) {",
	},
	{
		"any_voter_confirms", "internal/replication/multiraft", "half_open_connections",
		"case q.canConfirm(request.Claim):",
		"case true:",
	},
	{
		"oracle_ignores_limit", "internal/kv/oracle", "frozen_machine,leader_transfer",
		"m.leader = &leaderState{lastTimestamp: m.limit}",
		"m.leader = &leaderState{}",
	},
	{
		"no_epoch_check_on_arrival", "internal/replication/multiraft", "split",
		" && r.descriptor.Epoch == request.Epoch",
		"",
	},
	{
		"no_epoch_check_at_apply", "internal/replication/multiraft", "split",
		"return epoch == a.replica.descriptor.Epoch",
		"return epoch > 0",
	},
	{
		"no_rollback_mark", "internal/kv/mvcc", "gateway_stall",
		"if attempt.StartTimestamp <= stored.StartTimestamp {",
		"if false {",
	},
	{
		"commit_without_primary_lock", "internal/kv/mvcc", "gateway_stall",
		"		return t.rollBackRequest(key, final.StartTimestamp, result)",
		"if stored := t.loadRequest(key); !stored.State.IsFinal() && held == nil { t.storeRequest(key, &final); return appendStatus(result, StatusOK) }\nreturn t.rollBackRequest(key, final.StartTimestamp, result)",
	},
	{
		"no_request_key_check", "internal/kv/mvcc", "",
		"	if stored.State.IsFinal() {\n		return appendFinal(result, &stored)\n	}\n	if attempt",
		"	if attempt",
	},
	{
		"cancel_overwrites_outcome", "internal/kv/mvcc", "",
		"	if !stored.State.IsFinal() {\n",
		"	if stored.State != RequestCommitted {\n",
	},
	{
		"no_fingerprint_check", "internal/kv/txn", "",
		"!bytes.Equal(request.Fingerprint, t.Fingerprint)",
		"bytes.Equal(request.Fingerprint, nil)",
	},
	{
		"no_duplicate_commit_check", "internal/kv/mvcc", "",
		"if entry.CommitTimestamp <= a.head.commitTimestamp || index > 0 && a.entries[index-1].CommitTimestamp == entry.CommitTimestamp {",
		"if index < a.numberedCount {",
	},
	{
		"roll_forward_other_attempt", "internal/kv/txn", "",
		"request.State == mvcc.RequestCommitted && request.StartTimestamp == startTimestamp {",
		"request.State == mvcc.RequestCommitted && request.Timestamp > startTimestamp {",
	},
	{
		"read_ignores_locks", "internal/kv/mvcc", "",
		"return timestamp > target.head.commitTimestamp &&",
		"return timestamp == 0 &&",
	},
	{
		"debit_ignores_other_debits", "internal/kv/mvcc", "",
		"addSaturating(f.debitSum, f.reservedSum)",
		"f.reservedSum",
	},
	{
		"unknown_reported_as_not_attempted", "internal/kv/txn", "",
		"transaction.finishTransaction(Result{Outcome: OutcomeUnknown, Err: err})",
		"transaction.finishUnattempted(err)",
	},
	{
		"sealer_does_not_close_tail", "internal/kv/mvcc", "gateway_pause,gateway_stall,partial_partition",
		"return startTimestamp <= t.closedBound",
		"return false",
	},
	{
		"sealer_drops_carried_records", "internal/domain/sealer", "",
		"scan.nextTimestamp, carried = head.Timestamp+1, s.carried",
		"scan.nextTimestamp = head.Timestamp + 1",
	},
	{
		"no_lock_resolution", "internal/kv/txn", "gateway_crash",
		"if orphan.Key != nil {",
		"if orphan.Key != nil && getCommitTimestamp(request, orphan.StartTimestamp) == 0 {",
	},
}
