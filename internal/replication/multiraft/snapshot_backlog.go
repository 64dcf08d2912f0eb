package multiraft

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxUnwrittenFileCount bounds the memory of a backlog whose disk is slower than the flushes.
const maxUnwrittenFileCount = 4

// backlog keeps in files the entries that a leader drops from memory between the start of a member's snapshot and
// the end of its catch-up. Without them the member would need another snapshot, and under the same load another after that.
//
// The library cannot wait for a file, so the backlog sends these entries itself, as ordinary appends. They are all
// committed. The library resumes once the member has acknowledged the base of the log. No file outlasts the process.
type backlog struct {
	replica *replica
	member  *member
	// snapshot is nil once the member has installed it.
	snapshot *outgoingSnapshot
	// jobs runs all file operations, in order.
	jobs *pacedJobQueue
	// lastIndex is the highest index that the member has, or will get from the snapshot or from a file.
	lastIndex uint64
	// appends are written and not acknowledged. The first sentCount of them are being read or in flight.
	appends            []backlogAppend
	sentCount          int
	unwrittenFileCount int
	// byteCount is the size of appends. Beyond maxByteCount, the member is slower than the writes.
	byteCount, maxByteCount int
	window                  congestionWindow
	progressTick            int
	hasEnded                bool
}

// backlogAppend locates an encoded MsgApp.
type backlogAppend struct {
	path         string
	offset, size int
	checksum     uint32
	lastIndex    uint64
	sendTime     time.Duration
}

func (ss *snapshotSender) startBacklog(o *outgoingSnapshot) {
	if previous := o.member.backlog; previous != nil {
		previous.endBacklog(nil)
	}
	if options := &ss.store.options; o.replica.isLeader() {
		o.member.backlog = &backlog{
			replica: o.replica, member: o.member, snapshot: o, jobs: o.jobs, lastIndex: o.index,
			maxByteCount: 2 * (options.LogBytes + options.BufferBytes),
		}
		ss.backlogs = append(ss.backlogs, o.member.backlog)
	}
}

// isNeeded is false once the term has ended, or the member is down or removed.
func (b *backlog) isNeeded() bool {
	return b.member.backlog == b && b.replica.membership.findMember(b.member.ID) == b.member && b.member.isUp()
}

// getProgress returns the library's view of the member.
func (b *backlog) getProgress() (found tracker.Progress) {
	b.replica.replicator.visitProgress(func(m *member, progress tracker.Progress) {
		if m == b.member {
			found = progress
		}
	})
	return found
}

// saveEntries precedes the compaction of the log to baseIndex.
func (b *backlog) saveEntries(baseIndex uint64) {
	if !b.isNeeded() {
		return
	}
	r, s := b.replica, b.replica.store
	if b.lastIndex = max(b.lastIndex, b.getProgress().Match); b.lastIndex >= baseIndex {
		return
	}
	previousTerm, err := raftStorage{r}.Term(b.lastIndex)
	if err != nil || b.byteCount > b.maxByteCount || b.unwrittenFileCount == maxUnwrittenFileCount {
		b.endBacklog(errors.Join(err, fmt.Errorf("byte_count=%d max_byte_count=%d unwritten_file_count=%d", b.byteCount, b.maxByteCount, b.unwrittenFileCount)))
		return
	}
	var messages []*raftpb.Message
	fileBytes := r.log.measureMemory(b.lastIndex, baseIndex)
	for b.lastIndex < baseIndex {
		entries := r.log.getEntries(b.lastIndex+1, baseIndex+1, uint64(min(maxAppendBytes, s.getChunkBytes())))
		last := entries[len(entries)-1]
		messages = append(messages, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: new(r.log.term), Index: new(b.lastIndex), LogTerm: new(previousTerm), Commit: last.Index, Entries: entries,
		})
		b.lastIndex, previousTerm = last.GetIndex(), last.GetTerm()
	}
	path := dataDirectory{s.options.FS, s.options.Directory}.getPath(storeName, backlogName, fmt.Sprintf("%d-%016x", r.rangeID, s.options.Loop.GetRandom().Uint64()))
	var written []backlogAppend
	b.unwrittenFileCount++
	// A full disk stops the node. The reserve is for the flushes and the log, and grows with all backlogs.
	requiredBytes := 2 * (s.options.LogBytes + s.options.BufferBytes + fileBytes)
	for _, other := range s.snapshotSender.backlogs {
		requiredBytes += other.byteCount
	}
	b.enqueueFileJob(func(fs vfs.FS) (err error) {
		if usage, err := fs.GetDiskUsage(s.options.Directory); err == nil && usage.AvailBytes < uint64(requiredBytes) {
			return fmt.Errorf("the disk has available_bytes=%d, and another file needs required_bytes=%d", usage.AvailBytes, requiredBytes)
		}
		written, err = writeBacklogFile(fs, path, messages)
		return err
	}, func(isUsable bool) {
		if b.unwrittenFileCount--; !isUsable {
			b.deleteFile(path)
			return
		}
		for _, stored := range written {
			b.appends, b.byteCount = append(b.appends, stored), b.byteCount+stored.size
		}
		b.sendAppends()
	})
}

// enqueueFileJob ends the backlog if work fails. isUsable is false if it has ended for any reason.
func (b *backlog) enqueueFileJob(work func(vfs.FS) error, done func(isUsable bool)) {
	var err error
	b.jobs.enqueueJob(pacedJob{isUrgent: true, work: func() int {
		err = work(b.replica.store.GetFS())
		return 0
	}, done: func() {
		if err != nil || !b.isNeeded() {
			b.endBacklog(err)
		}
		done(!b.hasEnded)
	}})
}

func writeBacklogFile(fs vfs.FS, path string, messages []*raftpb.Message) (written []backlogAppend, err error) {
	if err := fs.MkdirAll(fs.PathDir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	var body []byte
	for offset := 0; len(written) < len(messages) && err == nil; offset += len(body) {
		message := messages[len(written)]
		body = appendRaftMessage(body[:0], message)
		written = append(written, backlogAppend{path: path, offset: offset, size: len(body), checksum: crc32.ChecksumIEEE(body), lastIndex: message.GetCommit()})
		_, err = file.Write(body)
	}
	return written, errors.Join(err, file.Close())
}

func (a backlogAppend) readBody(fs vfs.FS) ([]byte, error) {
	file, err := fs.Open(a.path)
	if err != nil {
		return nil, err
	}
	body := make([]byte, a.size)
	if _, err = file.ReadAt(body, int64(a.offset)); err == nil && crc32.ChecksumIEEE(body) != a.checksum {
		err = fmt.Errorf("path=%q has a wrong checksum at offset=%d", a.path, a.offset)
	}
	return body, errors.Join(err, file.Close())
}

// deleteFile ignores errors, because the next Open deletes the directory.
func (b *backlog) deleteFile(path string) {
	b.jobs.enqueueJob(pacedJob{isUrgent: true, work: func() int {
		_ = b.replica.store.GetFS().Remove(path)
		return 0
	}, done: func() {}})
}

// dropFirstAppend deletes a file together with its last append.
func (b *backlog) dropFirstAppend() {
	first := b.appends[0]
	b.appends, b.byteCount, b.sentCount = b.appends[1:], b.byteCount-first.size, max(b.sentCount-1, 0)
	if len(b.appends) == 0 || b.appends[0].path != first.path {
		b.deleteFile(first.path)
	}
}

// sendAppends drops the acknowledged appends, and fills the window with the next ones.
func (b *backlog) sendAppends() {
	if b.snapshot != nil || !b.isNeeded() {
		return
	}
	r, options := b.replica, &b.replica.store.options
	sentBytes := 0
	for _, sent := range b.appends[:b.sentCount] {
		sentBytes += sent.size
	}
	for matchIndex := b.getProgress().Match; len(b.appends) > 0 && b.appends[0].lastIndex <= matchIndex; b.dropFirstAppend() {
		if first := b.appends[0]; b.sentCount > 0 {
			b.window.recordDelivery(first.size, sentBytes, options.Loop.Now()-first.sendTime > options.Timing.Apply(maxDeliveryTime))
			sentBytes -= first.size
		}
		b.progressTick = r.store.tickCount
	}
	if len(b.appends) == 0 {
		b.progressTick = r.store.tickCount
	}
	for ; b.sentCount < len(b.appends) && sentBytes < min(b.window.getSize(), maxInflightAppendCount*maxAppendBytes); b.sentCount++ {
		b.appends[b.sentCount].sendTime = options.Loop.Now()
		next := b.appends[b.sentCount]
		sentBytes += next.size
		var body []byte
		b.enqueueFileJob(func(fs vfs.FS) (err error) {
			body, err = next.readBody(fs)
			return err
		}, func(isUsable bool) {
			if isUsable {
				r.sendMessage(b.member, messageRaft, body)
			}
		})
	}
}

// tickBacklog repeats appends like the parts of a snapshot, and ends the backlog once the member has caught up.
func (b *backlog) tickBacklog() {
	switch idleTickCount := b.replica.store.tickCount - b.progressTick; {
	case !b.isNeeded():
		b.endBacklog(nil)
	case b.snapshot != nil:
	case b.getProgress().Match+b.replica.replicator.getCaughtUpLag() >= b.replica.applied.Index && b.getProgress().Match >= b.replica.log.base.Index:
		b.endBacklog(nil)
	case b.getProgress().State == tracker.StateSnapshot && len(b.appends)+b.unwrittenFileCount == 0:
		b.endBacklog(nil) // The member has lost entries that it had acknowledged.
	case idleTickCount >= snapshotTimeoutTickCount:
		b.endBacklog(fmt.Errorf("no entry was acknowledged for tick_count=%d", idleTickCount))
	default:
		if isResendDue(idleTickCount) {
			b.sentCount = 0
		}
		b.sendAppends()
	}
}

// endBacklog takes nil, or the reason why the member may need another snapshot.
func (b *backlog) endBacklog(cause error) {
	if b.hasEnded {
		return
	}
	r, m, s := b.replica, b.member, b.replica.store
	if cause != nil {
		s.options.Logger.Warn("dropped the entries that follow a snapshot", "range_id", r.rangeID, "peer", m.Address, "error", cause)
	}
	for b.hasEnded = true; len(b.appends) > 0; {
		b.dropFirstAppend()
	}
	s.snapshotSender.backlogs = slices.DeleteFunc(s.snapshotSender.backlogs, func(other *backlog) bool { return other == b })
	if m.backlog != b {
		return
	}
	if m.backlog = nil; r.isRunning() && m.snapshot == nil {
		r.raft.ReportSnapshot(uint64(m.ID), raft.SnapshotFailure) // It has no effect unless the library waits for a snapshot.
		r.replicator.startTicking()
	}
}
