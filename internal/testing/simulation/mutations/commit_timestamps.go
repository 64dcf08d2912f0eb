package main

// These bugs each remove a part of the rules that let a commit timestamp precede replication.
func init() {
	mutations = append(mutations, []mutation{
		{
			"start_timestamp_reused", "internal/kv/txn", "",
			"		p.next++\n",
			"		p.next += p.next % 2\n",
		},
		{
			"queue_reorders_writes", "internal/replication/multiraft", "slow_disk",
			"	for len(p.queued) > 0 && p.canPropose() {",
			"	slices.Reverse(p.queued)\n	for len(p.queued) > 0 && p.canPropose() {",
		},
		{
			"read_ignores_queue", "internal/kv/mvcc", "slow_disk",
			"wait.blockOnQueue(t.queue.findBoundedPrewrite(target.key, bound))",
			"false",
		},
		{
			"lookup_ignores_queue", "internal/kv/mvcc", "slow_disk",
			"if t.queue.findPrewrite(key) != nil {",
			"if false {",
		},
		{
			"read_ignores_unproposed_writes", "internal/replication/multiraft", "slow_disk",
			"for index := range len(p.proposals) + 1 {",
			"for index := range len(p.proposals) {",
		},
		{
			"resumed_read_ignores_locks", "internal/kv/mvcc", "",
			"m.valueBuffer[:0], wait); wait.blocker != nil {",
			"m.valueBuffer[:0], nil); wait.blocker != nil {",
		},
		{
			"timestamp_before_last_acknowledgement", "internal/kv/txn", "",
			"a.final.invisibleCount == 0 &&",
			"a.final.invisibleCount <= 1 &&",
		},
		{
			"any_result_confirms_acknowledgement", "internal/kv/txn", "half_open_connections,leader_transfer,split",
			"position == row.position && position.Sequence != 0 {",
			"true {",
		},
		{
			"duplicate_confirms_acknowledgement", "internal/kv/txn", "duplicate_requests",
			"position == row.position && position.Sequence != 0 {",
			"position.RangeID == row.position.RangeID && position.Term == row.position.Term && position.Sequence != 0 {",
		},
		{
			"refusal_ignores_locked_credits", "internal/kv/mvcc", "",
			"case magnitude <= highest:",
			"case magnitude <= f.available:",
		},
		{
			"refusal_ignores_locked_opening", "internal/kv/mvcc", "",
			"case !target.isPresent() && target.locks.oldest == nil:",
			"case len(target.row) == 0:",
		},
	}...)
}
