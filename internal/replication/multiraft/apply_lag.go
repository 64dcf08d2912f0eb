package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kalden/kalden/internal/base/codec"
)

const (
	// maxApplyLag is the number of committed entries that a follower may not have applied, before it
	// tells its leader. As a leader it could answer nothing until it had applied them.
	maxApplyLag = 2 * maxCaughtUpLag
	// applyLagTickCount is how long such a report holds. A follower repeats it at most once per tick.
	applyLagTickCount = 3
)

// applyLagReport is a member's latest messageApplyLag.
type applyLagReport struct {
	appliedIndex uint64
	expiryTick   int
}

func (r *replica) hasApplyLag(commitIndex uint64) bool {
	return commitIndex > r.applied.index+maxApplyLag
}

// reportApplyLag runs before message is stepped, so the report precedes the acknowledgement.
func (r *replica) reportApplyLag(m *member, message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp && r.hasApplyLag(message.GetCommit()) && r.applyLagTick != r.store.tickCount {
		r.applyLagTick = r.store.tickCount
		r.sendMessage(m, messageApplyLag, codec.AppendUvarint(nil, r.applied.index))
	}
}

func (r *replica) handleApplyLag(m *member, body []byte) {
	reader := codec.NewReader(body)
	m.applyLag = applyLagReport{reader.ReadUvarint(), r.store.tickCount + applyLagTickCount}
}

// getUsableIndex returns matchIndex, or the applied index of m if that is known to lag.
func (r *replica) getUsableIndex(m *member, matchIndex uint64) uint64 {
	if r.store.tickCount < m.applyLag.expiryTick {
		return min(matchIndex, m.applyLag.appliedIndex)
	}
	return matchIndex
}
