// Package quorummodel searches all bounded executions of one Raft group with six voters, of which the two
// of one rack may return on old disk images. Its tests compare rules for when such a replica may resume.
// A second model has one leader that changes the voters, and is the only one that uses product code, the counts of package quorum.
// journal/decisions/six-voter-rules.md has the rules, the assumptions and the results.
package quorummodel
