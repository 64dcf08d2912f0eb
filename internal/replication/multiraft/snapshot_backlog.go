package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/replication/snapshot"
)

// backlogFollower is the snapshot.Follower of backlog.
type backlogFollower struct {
	replica *replica
	member  *member
	backlog *snapshot.Backlog
}

func (o *outgoingSnapshot) startBacklog(jobs *background.JobQueue) {
	r, m := o.replica, o.member
	if m.backlog != nil {
		m.backlog.EndBacklog(nil)
	}
	if r.isLeader() {
		follower := &backlogFollower{replica: r, member: m}
		m.backlog = r.store.snapshots.backlogs.StartBacklog(follower, r.rangeID, o.index, jobs)
		follower.backlog = m.backlog
	}
}

func (f *backlogFollower) IsActive() bool {
	return f.member.backlog == f.backlog && f.replica.membership.findMember(f.member.ID) == f.member && f.member.isUp()
}

func (f *backlogFollower) GetProgress() (found tracker.Progress) {
	f.replica.replicator.visitProgress(func(m *member, progress tracker.Progress) {
		if m == f.member {
			found = progress
		}
	})
	return found
}

func (f *backlogFollower) HasCaughtUp() bool {
	r, matchIndex := f.replica, f.GetProgress().Match
	return matchIndex+r.replicator.getCaughtUpLag() >= r.applied.Index && matchIndex >= r.log.base.Index
}

func (f *backlogFollower) BuildAppends(previousIndex, lastIndex uint64) (appends []*raftpb.Message, byteCount int, err error) {
	r := f.replica
	previousTerm, err := raftStorage{r}.Term(previousIndex)
	if err != nil {
		return nil, 0, err
	}
	byteCount = r.log.measureMemory(previousIndex, lastIndex)
	for previousIndex < lastIndex {
		entries := r.log.getEntries(previousIndex+1, lastIndex+1, uint64(min(maxAppendBytes, r.store.snapshots.environment.ChunkBytes)))
		last := entries[len(entries)-1]
		appends = append(appends, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: new(r.log.term), Index: new(previousIndex), LogTerm: new(previousTerm), Commit: last.Index, Entries: entries,
		})
		previousIndex, previousTerm = last.GetIndex(), last.GetTerm()
	}
	return appends, byteCount, nil
}

func (f *backlogFollower) SendAppend(body []byte) { f.replica.sendMessage(f.member, messageRaft, body) }

func (f *backlogFollower) FinishBacklog(cause error) {
	r, m := f.replica, f.member
	if cause != nil {
		r.store.options.Logger.Warn("dropped the entries that follow a snapshot", "range_id", r.rangeID, "peer", m.Address, "error", cause)
	}
	if m.backlog != f.backlog {
		return
	}
	if m.backlog = nil; r.isRunning() && m.snapshot == nil {
		r.raft.ReportSnapshot(uint64(m.ID), raft.SnapshotFailure) // It has no effect unless the library waits for a snapshot.
		r.replicator.startTicking()
	}
}
