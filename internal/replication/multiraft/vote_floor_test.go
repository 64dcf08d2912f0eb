package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestReplicaRefusesCandidatesBelowItsLostEntries(t *testing.T) {
	r := &replica{log: &rangeLog{}}
	r.log.recordLoss(position{Index: 10, Term: 3})
	for last, isRefused := range map[position]bool{
		{Index: 9, Term: 3}: true, {Index: 11, Term: 2}: true, {Index: 10, Term: 3}: false, {Index: 9, Term: 4}: false,
	} {
		for _, messageType := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVote} {
			request := &raftpb.Message{Type: &messageType, Index: &last.Index, LogTerm: &last.Term}
			require.Equal(t, isRefused, r.refusesCandidate(request), "type=%s, last=%+v", messageType, last)
		}
	}
}
