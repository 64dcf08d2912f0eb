package main

// Each of these bugs removes one rule of the recovery from a damaged log.
func init() {
	const raftlog, multiraft = "internal/replication/raftlog", "internal/replication/multiraft"
	mutations = append(mutations, []mutation{
		{
			"damaged_batch_is_torn", raftlog, "damaged_log",
			"batch.hasStaleSector || isStale",
			"batch.hasStaleSector || isStale || !isValid",
		},
		{
			"log_grows_with_zeros", raftlog, "power_loss",
			"stamp{}.stampSectors(output, start)",
			"",
		},
		{
			"single_manifest", raftlog, "damaged_log",
			"[...]int{0, len(batch.content) - layoutBytes}",
			"[...]int{0}",
		},
		{
			"single_segment_header", raftlog, "damaged_log",
			"offset < firstBatchOffset && offset+segmentHeaderBytes",
			"offset == 0 && offset+segmentHeaderBytes",
		},
		{
			"no_floor_after_loss", multiraft, "damaged_log",
			"l.durableFloor = formerLast",
			"",
		},
		{
			"vote_below_floor", multiraft, "damaged_log",
			"return isRequest && position{",
			"return false && isRequest && position{",
		},
		{
			"campaign_below_floor", multiraft, "damaged_log",
			" == quorum.RoleLearner || r.isBelowFloor():",
			" == quorum.RoleLearner:",
		},
		{
			"floor_is_not_durable", multiraft, "damaged_log",
			"durableFloor: l.durableFloor, ",
			"",
		},
		{
			"same_term_after_loss", multiraft, "damaged_log",
			"l.term, l.vote = l.term+1, raft.None",
			"_ = raft.None",
		},
		{
			"replay_across_gap", multiraft, "damaged_log",
			"case previousIndex <= max(p.flushedIndexes[log.rangeID], initialPosition.Index):",
			"case true:",
		},
	}...)
}
