package snapshot

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxUnwrittenFileCount bounds the memory of a backlog whose disk is slower than the flushes.
const maxUnwrittenFileCount = 4

// Follower is the member for which a Backlog keeps entries, as its leader sees it.
type Follower interface {
	// IsActive is false once the term has ended, or the member is down or removed.
	IsActive() bool
	GetProgress() tracker.Progress
	// HasCaughtUp reports whether the leader's log in memory suffices for the member from now on.
	HasCaughtUp() bool
	// BuildAppends returns the entries after previousIndex, up to lastIndex, and their size.
	BuildAppends(previousIndex, lastIndex uint64) (appends []*raftpb.Message, byteCount int, err error)
	SendAppend(body []byte)
	// FinishBacklog is called once, with nil or the reason why the member may need another snapshot.
	FinishBacklog(cause error)
}

// BacklogOptions configures Backlogs.
type BacklogOptions struct {
	FS vfs.FS
	// Directory holds the files, and is deleted at each start. DiskPath is an existing path on the same disk.
	Directory, DiskPath string
	// MemoryBytes is the size of the store's logs and write-back buffers.
	MemoryBytes int
	// MaxInflightBytes bounds the unacknowledged appends of one backlog.
	MaxInflightBytes int
	AppendMessage    func(buffer []byte, message *raftpb.Message) []byte
}

// Backlogs holds those of one store, which share its disk.
type Backlogs struct {
	environment *Environment
	options     BacklogOptions
	running     []*Backlog
}

// NewBacklogs returns an empty set.
func NewBacklogs(environment *Environment, options BacklogOptions) *Backlogs {
	return &Backlogs{environment: environment, options: options}
}

// StartBacklog keeps the entries of rangeID after snapshotIndex for follower.
func (bs *Backlogs) StartBacklog(follower Follower, rangeID protocol.RangeID, snapshotIndex uint64, jobs *background.JobQueue) *Backlog {
	b := &Backlog{set: bs, follower: follower, rangeID: rangeID, jobs: jobs, lastIndex: snapshotIndex, maxByteCount: 2 * bs.options.MemoryBytes}
	bs.running = append(bs.running, b)
	return b
}

// SaveEntries must precede the compaction of each log to getBaseIndex of its range.
func (bs *Backlogs) SaveEntries(getBaseIndex func(protocol.RangeID) uint64) {
	for _, b := range slices.Clone(bs.running) {
		b.saveEntries(getBaseIndex(b.rangeID))
	}
}

// HandleTick repeats appends like the parts of a snapshot, and ends each backlog whose member has caught up.
func (bs *Backlogs) HandleTick() {
	for _, b := range slices.Clone(bs.running) {
		b.handleTick()
	}
}

// Backlog keeps in files the entries that a leader drops from memory between the start of a member's snapshot and
// the end of its catch-up. Without them the member would need another snapshot, and under the same load another after that.
//
// The raft library cannot wait for a file, so the backlog sends these entries itself, as ordinary appends. They are all
// committed. The library resumes once the member has acknowledged the base of the log.
type Backlog struct {
	set      *Backlogs
	follower Follower
	rangeID  protocol.RangeID
	// isInstalled is set once the member has the snapshot.
	isInstalled bool
	// jobs runs all file operations, in order.
	jobs *background.JobQueue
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

// RecordSnapshotPart raises the size limit, because a larger snapshot takes longer.
func (b *Backlog) RecordSnapshotPart(byteCount int) { b.maxByteCount += 2 * byteCount }

// RecordInstallation starts sending the entries.
func (b *Backlog) RecordInstallation() {
	b.isInstalled, b.progressTick = true, b.set.environment.GetTick()
	b.SendAppends()
}

// HasAppends reports whether an acknowledgement of the member needs a call of SendAppends.
func (b *Backlog) HasAppends() bool { return len(b.appends) > 0 }

func (b *Backlog) saveEntries(baseIndex uint64) {
	if !b.follower.IsActive() {
		return
	}
	if b.lastIndex = max(b.lastIndex, b.follower.GetProgress().Match); b.lastIndex >= baseIndex {
		return
	}
	if b.byteCount > b.maxByteCount || b.unwrittenFileCount == maxUnwrittenFileCount {
		b.EndBacklog(fmt.Errorf("byte_count=%d max_byte_count=%d unwritten_file_count=%d", b.byteCount, b.maxByteCount, b.unwrittenFileCount))
		return
	}
	messages, fileBytes, err := b.follower.BuildAppends(b.lastIndex, baseIndex)
	if err != nil {
		b.EndBacklog(err)
		return
	}
	b.lastIndex = baseIndex
	b.writeAppends(messages, fileBytes)
}

func (b *Backlog) writeAppends(messages []*raftpb.Message, fileBytes int) {
	options := &b.set.options
	path := options.FS.PathJoin(options.Directory, fmt.Sprintf("%d-%016x", b.rangeID, b.set.environment.Loop.GetRandom().Uint64()))
	var written []backlogAppend
	b.unwrittenFileCount++
	// A full disk stops the node. The reserve is for the flushes and the log, and grows with all backlogs.
	requiredBytes := 2 * (options.MemoryBytes + fileBytes)
	for _, other := range b.set.running {
		requiredBytes += other.byteCount
	}
	b.enqueueFileJob(func(fs vfs.FS) (err error) {
		if usage, err := fs.GetDiskUsage(options.DiskPath); err == nil && usage.AvailBytes < uint64(requiredBytes) {
			return fmt.Errorf("the disk has available_bytes=%d, and another file needs required_bytes=%d", usage.AvailBytes, requiredBytes)
		}
		written, err = options.writeFile(path, messages)
		return err
	}, func(isUsable bool) {
		if b.unwrittenFileCount--; !isUsable {
			b.deleteFile(path)
			return
		}
		for _, stored := range written {
			b.appends, b.byteCount = append(b.appends, stored), b.byteCount+stored.size
		}
		b.SendAppends()
	})
}

// enqueueFileJob ends the backlog if work fails. isUsable is false if it has ended for any reason.
func (b *Backlog) enqueueFileJob(work func(vfs.FS) error, done func(isUsable bool)) {
	var err error
	b.jobs.EnqueueJob(background.Job{IsUrgent: true, Work: func() int {
		err = work(b.set.options.FS)
		return 0
	}, Done: func() {
		if err != nil || !b.follower.IsActive() {
			b.EndBacklog(err)
		}
		done(!b.hasEnded)
	}})
}

// deleteFile ignores errors, because the next Open deletes the directory.
func (b *Backlog) deleteFile(path string) {
	b.jobs.EnqueueJob(background.Job{IsUrgent: true, Work: func() int {
		_ = b.set.options.FS.Remove(path)
		return 0
	}, Done: func() {}})
}

// dropFirstAppend deletes a file together with its last append.
func (b *Backlog) dropFirstAppend() {
	first := b.appends[0]
	b.appends, b.byteCount, b.sentCount = b.appends[1:], b.byteCount-first.size, max(b.sentCount-1, 0)
	if len(b.appends) == 0 || b.appends[0].path != first.path {
		b.deleteFile(first.path)
	}
}

// SendAppends drops the acknowledged appends, and fills the window with the next ones.
func (b *Backlog) SendAppends() {
	if !b.isInstalled || !b.follower.IsActive() {
		return
	}
	environment := b.set.environment
	sentBytes := 0
	for _, sent := range b.appends[:b.sentCount] {
		sentBytes += sent.size
	}
	for matchIndex := b.follower.GetProgress().Match; len(b.appends) > 0 && b.appends[0].lastIndex <= matchIndex; b.dropFirstAppend() {
		if first := b.appends[0]; b.sentCount > 0 {
			b.window.recordDelivery(first.size, sentBytes, environment.isLate(first.sendTime))
			sentBytes -= first.size
		}
		b.progressTick = environment.GetTick()
	}
	if len(b.appends) == 0 {
		b.progressTick = environment.GetTick()
	}
	for ; b.sentCount < len(b.appends) && sentBytes < min(b.window.getSize(), b.set.options.MaxInflightBytes); b.sentCount++ {
		b.appends[b.sentCount].sendTime = environment.Loop.Now()
		next := b.appends[b.sentCount]
		sentBytes += next.size
		var body []byte
		b.enqueueFileJob(func(fs vfs.FS) (err error) {
			body, err = next.readBody(fs)
			return err
		}, func(isUsable bool) {
			if isUsable {
				b.follower.SendAppend(body)
			}
		})
	}
}

func (b *Backlog) handleTick() {
	switch idleTickCount := b.set.environment.GetTick() - b.progressTick; {
	case !b.follower.IsActive():
		b.EndBacklog(nil)
	case !b.isInstalled:
	case b.follower.HasCaughtUp():
		b.EndBacklog(nil)
	case b.follower.GetProgress().State == tracker.StateSnapshot && len(b.appends)+b.unwrittenFileCount == 0:
		b.EndBacklog(nil) // The member has lost entries that it had acknowledged.
	case idleTickCount >= TimeoutTickCount:
		b.EndBacklog(fmt.Errorf("no entry was acknowledged for tick_count=%d", idleTickCount))
	default:
		if isResendDue(idleTickCount) {
			b.sentCount = 0
		}
		b.SendAppends()
	}
}

// EndBacklog deletes the files, and passes cause to Follower.FinishBacklog.
func (b *Backlog) EndBacklog(cause error) {
	if b.hasEnded {
		return
	}
	for b.hasEnded = true; len(b.appends) > 0; {
		b.dropFirstAppend()
	}
	b.set.running = slices.DeleteFunc(b.set.running, func(other *Backlog) bool { return other == b })
	b.follower.FinishBacklog(cause)
}
