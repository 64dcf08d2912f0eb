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

func (a *applier) hasApplyLag(commitIndex uint64) bool {
	return commitIndex > a.replica.applied.Index+maxApplyLag
}

// reportApplyLag runs before message is stepped, so the report precedes the acknowledgement.
func (a *applier) reportApplyLag(m *member, message *raftpb.Message) {
	r := a.replica
	if message.GetType() == raftpb.MsgApp && a.hasApplyLag(message.GetCommit()) && a.applyLagTick != r.store.tickCount {
		a.applyLagTick = r.store.tickCount
		r.sendMessage(m, messageApplyLag, codec.AppendUvarint(nil, r.applied.Index))
	}
}

func (rp *replicator) handleApplyLag(m *member, body []byte) {
	reader := codec.NewReader(body)
	m.applyLag = applyLagReport{reader.ReadUvarint(), rp.replica.store.tickCount + applyLagTickCount}
}

// getUsableIndex returns matchIndex, or the applied index of m if that is known to lag.
func (rp *replicator) getUsableIndex(m *member, matchIndex uint64) uint64 {
	if rp.replica.store.tickCount < m.applyLag.expiryTick {
		return min(matchIndex, m.applyLag.appliedIndex)
	}
	return matchIndex
}
