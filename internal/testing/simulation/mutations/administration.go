package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"status_ignores_outgoing_voter", "internal/kv/placement", "maintenance",
			"if !s.isMemberHealthy(member) {\n\t\t\treturn true",
			"if member.Role != protocol.RoleOutgoing && !s.isMemberHealthy(member) {\n\t\t\treturn true",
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
