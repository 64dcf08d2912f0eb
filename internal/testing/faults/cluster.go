package faults

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/placement"
)

// Cluster is what every fault may use. Processes are identified by name. A cluster may also implement
// the capabilities Links, Network, ClockOffsets, Clocks, Syncs, SlowDisks, Devices and Internals, without which their faults are
// omitted. All methods and callbacks run on the injector's loop, and a cluster reports its own errors.
type Cluster interface {
	Processes
	Disks
	Administration
	Backups
}

// StopMode is the way in which a process ends.
type StopMode int

const (
	// StopKill is SIGKILL.
	StopKill StopMode = iota
	// StopTerminate is SIGTERM, where there are signals.
	StopTerminate
	// StopSilently is StopKill that closes no connection, where that is possible.
	StopSilently
)

// Processes controls the nodes and gateways.
type Processes interface {
	ListNodes() []string
	ListGateways() []string
	// GetRack returns "" for a gateway without a rack.
	GetRack(process string) string
	// FindLeader returns the node that leads the last range of table, or "" if that is unknown.
	FindLeader(table keyspace.Table) string
	// IsRunning is also true for a paused process.
	IsRunning(process string) bool
	StopProcesses(mode StopMode, processes ...string)
	// StartProcesses skips the nodes of RemoveNode.
	StartProcesses(processes ...string)
	SetPaused(process string, isPaused bool)
}

// Disk locates the files of a node.
type Disk struct {
	FS                        vfs.FS
	DataDirectory, AnchorFile string
}

// Damage tells a cluster which recovery to expect.
type Damage int

const (
	// DamageStore is an empty disk or an old copy. The node must replace its store.
	DamageStore Damage = iota
	// DamageFile is an arbitrary change of a file. The node may replace its store, once it reads that file.
	DamageFile
	// DamageLog is within one page of the log. The node must keep its store.
	DamageLog
	// DamageRows is one bit in an sstable of rows. The node must keep its store.
	DamageRows
)

// Disks changes the files of stopped nodes.
type Disks interface {
	// CanLoseDisk keeps a run within the fault model: it is false while a range may depend on node
	// because of earlier damage.
	CanLoseDisk(node string) bool
	// CanLoseRack reports whether nodes have at most a third of the voters of each range.
	CanLoseRack(nodes []string) bool
	// CanReboot is false while a reboot could need an operator because of earlier damage.
	CanReboot() bool
	// EraseMemory deletes the volatile anchors, so that the next start of nodes follows a reboot.
	EraseMemory(nodes ...string)
	// RecordDamage announces a change. path is empty for DamageStore.
	RecordDamage(node string, damage Damage, path string)
	GetDisk(node string) Disk
	EraseData(node string)
	// CopyData copies the data directory. It may restart a running node to do so.
	CopyData(node string) Image
}

// Image is a copy of a data directory.
type Image struct {
	// Restore replaces the directory, any number of times. keepsFileIDs makes it a copy of the block device.
	Restore func(keepsFileIDs bool)
	Discard func()
}

// Administration starts an operator's commands. One that fails or exceeds CommandTimeout calls no callback.
type Administration interface {
	// SplitRange splits a range of node, and TransferLeader makes node the leader of one.
	SplitRange(node string) bool
	TransferLeader(node string) bool
	SetTailCount(tailCount int)
	// PreferRacks ends the preference if racks is empty.
	PreferRacks(racks []string)
	TrustDisks()
	AddNode()
	// RemoveNode stops node permanently.
	RemoveNode(node string)
	IsSeed(node string) bool
	ReadNodeStatus(node string, done func(placement.NodeStatus))
	// SetNodeState may ignore a refusal, so that the change also meets the faults that could follow its check.
	SetNodeState(node string, state placement.NodeState)
	DrainNode(node string, onAccepted func())
	// CheckQuorumWithout fails if some range needs one of the draining nodes for its quorum.
	CheckQuorumWithout(nodes []string) error
}

// Location holds the files of a backup.
type Location interface {
	tiles.Store
	// ListFiles returns the paths in a deterministic order.
	ListFiles() []string
}

// Command is the process of a backup command.
type Command interface {
	IsRunning() bool
	HasSucceeded() bool
	Kill()
}

// Backups runs commands on the location that ReplaceLocation has returned last.
type Backups interface {
	// ReplaceLocation returns an empty location.
	ReplaceLocation() Location
	StartWriter() Command
	// StartCopyWriter starts a writer on a copy of the files.
	StartCopyWriter() Command
	StartDetach(isLost bool) Command
}

// Impairment is a fault of one direction of a link, through which frames still pass.
type Impairment struct {
	Delay time.Duration
	// LossRate is the share of packets that TCP must retransmit. BitsPerSecond, if set, limits the throughput.
	LossRate, BitsPerSecond float64
}

// Links is the capability to interrupt and impair links. Each method replaces the fault of each
// direction of each link for which its last parameter returns true.
type Links interface {
	// CutLinks drops frames for duration or, with holdsFrames, delivers them after it.
	CutLinks(duration time.Duration, holdsFrames bool, isCut func(from, to string) bool)
	ImpairLinks(duration time.Duration, impairment Impairment, isImpaired func(from, to string) bool)
	// StallConnections makes the established connections deliver nothing, while new ones work.
	StallConnections(duration time.Duration, isStalled func(from, to string) bool)
}

// Network is the capability to close connections too.
type Network interface {
	Links
	// CloseConnection closes the connection at both ends, and ResetConnection only at process.
	CloseConnection(process, peer string)
	ResetConnection(process, peer string)
}

// ClockOffsets is the capability to step the clocks of single processes.
type ClockOffsets interface {
	// SetClockOffset sets the error of the hardware clock, which a restarted node inherits. It reports whether it applied.
	SetClockOffset(process string, offset time.Duration) bool
}

// Clocks is the capability to change their time source and their monotonic clocks.
type Clocks interface {
	// StepTimeSource lasts until undo or a restart. It returns nil for a node without the ledger clock: if
	// such nodes formed a majority, nothing could tell their time from the true one.
	StepTimeSource(node string, step time.Duration) (undo func())
	// LoseUptime makes the monotonic clock miss duration.
	LoseUptime(node string, duration time.Duration)
}

// Syncs is the capability to delay the syncs of a node's files.
type Syncs interface {
	DelaySyncs(node string, duration, delay time.Duration)
	// HangRowSyncs blocks the syncs of sstables, while the log works.
	HangRowSyncs(node string, duration time.Duration)
}

// SlowDisks is the capability to delay the I/O of a running node.
type SlowDisks interface {
	// DelayDisk delays or blocks I/O. undo is called after duration at the latest.
	DelayDisk(node string, duration time.Duration) (undo func())
}

// Devices is the capability to interrupt and fail file operations.
type Devices interface {
	// CutPower stops nodes inside a file operation of trigger, drops unsynced writes, and restarts them.
	CutPower(trigger string, nodes ...string) bool
	// FailOperation fails one write or sync.
	FailOperation(node string) bool
	SetDiskFull(node string, isFull bool)
}

// Internals is the capability to read the state of replicas and to use the node protocol.
type Internals interface {
	// MoveReplicas moves a range of node to random nodes. It competes with the scheduler, and ignores racks.
	MoveReplicas(node string) bool
	// DuplicateRequests delivers each request frame of gateway several times, and loses half of the responses.
	DuplicateRequests(gateway string, duration time.Duration)
	// HasLeaderBelowFloor reports whether a replica on node knows a leader while it lacks entries that it has lost.
	HasLeaderBelowFloor(node string) bool
	// PrepareForeignDirectory returns nil, or a function that starts the stopped node on the data directory of another
	// node or cluster. The function that this returns stops it, and requires that it refused the directory.
	PrepareForeignDirectory(node string) (start func() (stop func()))
	// StartStatusMonitor compares each report that a node may stop with the replicas, until the run ends.
	StartStatusMonitor() bool
}
