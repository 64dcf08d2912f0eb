package main

func init() {
	mutations = append(mutations, []mutation{
		{
			"record_group_is_not_saved", "internal/kv/mvcc", "",
			"t.attempts.saveGroups(t.span.StartKey, t.span.EndKey)",
			"t.attempts.saveGroups(t.span.StartKey, t.span.StartKey)",
		},
		{
			"record_group_rollback_commits", "internal/kv/mvcc", "",
			"case held.group != nil && commit > start:\n\t\theld.group.commitMember(start, commit)",
			"case held.group != nil:\n\t\theld.group.commitMember(start, max(commit, start+1))",
		},
	}...)
}
