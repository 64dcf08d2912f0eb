package multiraft

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestReplicaRefusesCandidatesBelowItsLostEntries(t *testing.T) {
	r := &replica{log: &rangeLog{}}
	r.log.recordLoss(position{index: 10, term: 3})
	for last, isRefused := range map[position]bool{
		{index: 9, term: 3}: true, {index: 11, term: 2}: true, {index: 10, term: 3}: false, {index: 9, term: 4}: false,
	} {
		for _, messageType := range []raftpb.MessageType{raftpb.MsgVote, raftpb.MsgPreVote} {
			request := &raftpb.Message{Type: &messageType, Index: &last.index, LogTerm: &last.term}
			require.Equal(t, isRefused, r.refusesCandidate(request), "type=%s, last=%+v", messageType, last)
		}
	}
}
