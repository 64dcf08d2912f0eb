package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"clock_follows_wall_clocks", "internal/kv/oracle", "time_source_step",
			"c.offset += min(max(wallTime-c.readTime(), -int64(maxCorrection)), int64(maxCorrection))",
			"c.offset += wallTime - c.readTime()",
		},
		{
			"clock_steps_at_election", "internal/kv/oracle", "time_source_step,node_pause",
			"m.leader = &leaderState{lastTimestamp: m.limit}",
			"m.leader = &leaderState{lastTimestamp: m.limit}\nif wallTime, isAgreed := m.clock.findAgreedWallTime(anySendTime); isAgreed { m.proposeEpoch(wallTime) }",
		},
		{
			"clock_not_copied_at_restart", "internal/kv/oracle", "hardware_clock,node_kill,leader_transfer",
			"ledgerTime = answer.ledgerTime",
			"",
		},
		{
			"clock_set_by_minority", "internal/kv/oracle", "hardware_clock,cluster_power_loss",
			"return group[(len(group)-1)/2].WallTime, isAgreed",
			"return voters[(len(voters)-1)/2].WallTime, true",
		},
	}...)
}
