package main

func init() {
	mutations = append(mutations, []mutation{
		{
			// The reports of a range's leader and stores also reveal its lost outgoing voter, so they are discarded too.
			"status_ignores_joint_configuration", "internal/kv/placement", "maintenance",
			"if s.lacksHealthyVoters(set.template) {",
			`delete(degradedCounts, nil)
			for _, store := range s.stores { store.report.VoterCount, store.unrecordedRangeCount = store.voterCount, 0 }
			if !set.template.IsJoint() && s.lacksHealthyVoters(set.template) {`,
		},
		{
			"status_ignores_racks", "internal/kv/placement", "maintenance",
			"return s.hasSeveralRacks && ",
			"return false && ",
		},
		{
			"status_trusts_stale_report", "internal/kv/placement", "maintenance",
			"s.isLive && s.isReportCurrent && ",
			"s.isLive && ",
		},
		{
			"drain_check_is_not_atomic", "internal/kv/placement", "concurrent_drains",
			"isOutdated := fingerprint != m.computeFingerprint(change.Names)",
			"isOutdated := false",
		},
	}...)
}
