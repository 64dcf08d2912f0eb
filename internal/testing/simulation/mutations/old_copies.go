package main

func init() {
	const rejoin = "internal/replication/rejoin"
	const multiraft, provenance = "internal/replication/multiraft", "internal/replication/provenance"
	mutations = append(mutations, []mutation{
		{"anchor_ignored", provenance, "old_copy", "stored.Store == store && stored.Counter > counter {", "false {"},
		{"file_identity_ignored", provenance, "old_copy", "case stored.OwnerFile != a.latest.OwnerFile:", "case false:"},
		{"missing_anchor_is_trusted", provenance, "old_copy", `return "it has no valid anchor in " + a.options.AnchorFile, nil`, `return "", nil`},
		{"untrusted_store_stops_waiting", rejoin, "old_copy", "if view.IsTrusted && view.Tick-m.silentSinceTick", "if view.Tick-m.silentSinceTick"},
		{"passive_replica_votes", multiraft, "old_copy", "	return r.isPassive()\n", "	return false\n"},
		{"fence_is_not_used", rejoin, "", "return !ms.view.IsTrusted && ", "return false && "},
		{"other_cluster_accepted", provenance, "foreign_directory", "case actual.Cluster != expected.Cluster:", "case false:"},
		{"other_node_accepted", provenance, "foreign_directory", "case actual.Address != expected.Address:", "case false:"},
	}...)
}
