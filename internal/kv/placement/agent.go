package placement

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// scanPeriod is the number of report intervals between two scans of all local replicas.
const scanPeriod = 25

// LocalStore is the part of multiraft.Store that an Agent uses.
type LocalStore interface {
	GetID() protocol.StoreID
	GetStatistics() multiraft.Statistics
	EstimateBytes(startKey, endKey []byte) uint64
	IsHealthy() bool
	IsIdle() bool
	IsRecovering() bool
	CountRecoveringReplicas() int
	ListStoppedRanges() []protocol.Descriptor
	ListWaitingRanges() []*protocol.Descriptor
	ListSilentPeers() []string
	ListAbandonedStores() []protocol.StoreID
	IsTrusted() bool
	NeedsRangeList() bool
	ConfirmRanges(rangeIDs []protocol.RangeID)
	SetSlow(isSlow bool)
	SetSites(sites multiraft.Sites)
	VisitRanges(visit func(protocol.RangeStatus))
	TakeChangedRanges() []protocol.RangeStatus
	TakeActiveRanges() []protocol.RangeStatus
	ObserveDescriptor(descriptor *protocol.Descriptor)
	ProposeFinality(rangeID protocol.RangeID)
	BeginHistoryChecks(lostStores []protocol.StoreID) []multiraft.HistoryCheck
	CommitLoggedDescriptor(check multiraft.HistoryCheck, descriptor *protocol.Descriptor)
	FinishHistoryCheck(check multiraft.HistoryCheck, completeID protocol.ReplicaID)
}

// AgentOptions configures an Agent.
type AgentOptions struct {
	Loop     eventloop.Loop
	Sender   protocol.Sender
	Logger   *slog.Logger
	Timing   protocol.Timing
	Settings Settings
	// ReplicaSender is the router of Sender.
	ReplicaSender ReplicaSender

	// Fail stops the process and does not return.
	Fail func(error)

	Name, Rack, Machine, Address string
	// ServerGeneration is higher than that of every server which this one has replaced.
	ServerGeneration uint64
	// CheckAddress runs outside the loop, and fails unless the process with that ProcessID answers at address.
	// Without the two, any process can take over the name of its node.
	CheckAddress func(address string, processID uint64) error
	ProcessID    uint64
	// CPUCount is the number of CPUs that the node may use. Zero means any number.
	CPUCount        int
	BlockCacheBytes int64
	// GetCacheStatistics describes the account cache.
	GetCacheStatistics func() mvcc.CacheStatistics
	// GetLockStatus describes the locks of the ranges that the node leads.
	GetLockStatus func() mvcc.LockStatus
	// GetArchiveStatus describes the hot ranges that the node leads. It may be nil.
	GetArchiveStatus func() archive.Status
	// GetDiskUsage runs outside the loop. If it is nil, the disk never counts as full.
	GetDiskUsage func() (availableBytes, totalBytes uint64, err error)
	// PredictTimestamp asks the oracle which timestamp, and so which evidence key, it will reach after delay.
	PredictTimestamp func(delay, deadline time.Duration, done func(uint64, error))
}

// Agent is the placement logic of one node: it reports to the placement leader, splits the ranges
// that the node leads, and hosts a replica of the placement group if the node has one.
type Agent struct {
	environment
	options AgentOptions
	node    Node
	store   LocalStore
	ranges  localRanges
	// machine is the latest replica of the placement group on this node, or nil.
	machine *stateMachine

	startTime                uint64
	tickCount                int
	tickEndTime, loopDelay   time.Duration
	disk                     diskMeasurement
	cache                    cacheMeter
	feedback                 reportFeedback
	lastReportErr            error
	newTails                 []*protocol.Descriptor
	isReporting, isSplitting bool
	isMeasuringDisk          bool
	isCheckingHistory        bool
	// scannedStopCount is Statistics.ReplicaStopCount at the last scan of all replicas.
	scannedStopCount uint64
	// isIdle selects the interval until the next tick.
	isIdle        bool
	health        health.Status
	degradedLinks map[string]health.Cause
	// hasSites is that of the latest feedback, and before the first follows the settings.
	hasSites bool
	// isInOneSite is set once placement has reported that no peer is in another site.
	isInOneSite bool
	// load is that of the latest report.
	load float64
}

// NewAgent returns an agent that is idle until Start.
func NewAgent(options AgentOptions) *Agent {
	options.CPUCount = cmp.Or(options.CPUCount, maxUsefulCPUCount)
	return &Agent{options: options, hasSites: len(options.Settings.PreferredRacks) > 0, environment: environment{
		loop: options.Loop, sender: options.Sender, timing: options.Timing, settings: options.Settings.applyDefaults(),
		logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)), processID: options.ProcessID, checkAddress: options.CheckAddress,
	}}
}

// OpenStateMachine is the multiraft.OpenStateMachine of keyspace.TablePlacement.
func (a *Agent) OpenStateMachine(host multiraft.Host, state []byte) multiraft.StateMachine {
	a.machine = openStateMachine(&a.environment, host, state)
	return a.machine
}

// Start begins to report on store.
func (a *Agent) Start(store LocalStore) {
	a.store, a.startTime = store, uint64(a.loop.GetWallTime().UnixNano())
	a.node = Node{Name: a.options.Name, Rack: a.options.Rack, Machine: a.options.Machine, Address: a.options.Address, Store: store.GetID()}
	a.ranges.store, a.listAbandonedStores = store.GetID(), store.ListAbandonedStores
	a.loop.Post(a.handleTick)
}

// HandleDisconnect invalidates the last report of the node at address, whose process may have ended.
func (a *Agent) HandleDisconnect(address string) {
	if a.machine != nil && a.machine.leader != nil {
		a.machine.leader.handleDisconnect(address)
	}
}

func (a *Agent) handleTick() {
	a.measureLoopDelay()
	a.isIdle = a.store.IsIdle() && !a.store.IsRecovering() && a.ranges.changed.Len() == 0 && a.ranges.unchecked.Len() < minDescriptorLimit && !a.feedback.IsSampleRequested
	a.ranges.applyChanges(a.store, a.loop.Now(), a.timing)
	isScanDue := a.tickCount%scanPeriod == 0
	if stopCount := a.store.GetStatistics().ReplicaStopCount; isScanDue && !a.isIdle || stopCount != a.scannedStopCount {
		if stopCount != a.scannedStopCount {
			a.cache.restartWindow()
		}
		a.scannedStopCount = stopCount
		a.ranges.scanReplicas(a.store)
	}
	if isScanDue || a.feedback.HasSurplusVoters {
		a.ranges.queueChecks()
	}
	if isScanDue {
		a.measureDisk()
		sample := a.options.GetCacheStatistics()
		a.cache.updateLoadRate(sample, a.loop.Now())
		a.cache.addSample(sample)
	}
	a.tickCount++
	// A store with a stalled disk stays silent, and so counts as down.
	if a.store.IsHealthy() {
		for _, local := range takeNext(&a.ranges.formerTails, &a.ranges.formerTailCursor, finalityCheckCount) {
			a.store.ProposeFinality(local.status.Descriptor.ID)
		}
		a.startSplit()
		a.startHistoryChecks()
		a.sendReport()
	}
	a.tickEndTime = a.loop.Now()
	a.loop.After(a.timing.Apply(getReportInterval(a.isIdle)), a.handleTick)
}

func (a *Agent) sendReport() {
	if a.isReporting {
		return
	}
	a.isReporting = true
	nodeReport := a.ranges.buildReport(a.feedback.IsSampleRequested, a.feedback.ActiveLeaderLimit)
	nodeReport.StartTime, nodeReport.LoopDelay, nodeReport.Locks = a.startTime, a.loopDelay, a.options.GetLockStatus()
	if a.options.GetArchiveStatus != nil {
		nodeReport.Archive = a.options.GetArchiveStatus()
	}
	nodeReport.AvailableBytes, nodeReport.TotalBytes, nodeReport.Usage = a.disk.available, a.disk.total, a.computeUsage(nodeReport.Load)
	nodeReport.Health, nodeReport.DegradedLinks, a.load = a.health, a.degradedLinks, nodeReport.Load
	nodeReport.IsIdle, nodeReport.AvoidDuration = a.isIdle, a.feedback.AvoidDuration
	nodeReport.RecoveringCount, nodeReport.IsUntrusted = a.store.CountRecoveringReplicas(), !a.store.IsTrusted()
	// A directory that lacks a split which the store has skipped would omit the other side from the list.
	nodeReport.NeedsRangeList = a.store.NeedsRangeList() && a.ranges.changed.Len() == 0
	for _, descriptor := range a.store.ListStoppedRanges() {
		nodeReport.StoppedRanges = append(nodeReport.StoppedRanges, stoppedRange{descriptor.ID, descriptor.StartKey})
	}
	if nodeReport.RecoveringCount > 0 {
		nodeReport.WaitingKeys = [][]byte{}
	}
	for _, descriptor := range a.store.ListWaitingRanges() {
		nodeReport.WaitingKeys = append(nodeReport.WaitingKeys, descriptor.StartKey)
	}
	nodeReport.ServerGeneration, nodeReport.ProcessID, nodeReport.SilentPeers = a.options.ServerGeneration, a.processID, a.store.ListSilentPeers()
	nodeReport.NewTails, a.newTails = a.newTails, nil
	operation := request{Action: actionReport, Node: &a.node, Report: nodeReport}
	descriptors := a.ranges.listUnconfirmed(max(a.feedback.DescriptorLimit, minDescriptorLimit))
	for _, descriptor := range descriptors {
		operation.Descriptors = descriptor.AppendTo(operation.Descriptors)
	}
	sendRequest(a.sender, protocol.KindRead, a.loop.Now()+a.timing.Apply(requestTimeout), operation, func(result response, err error) {
		a.isReporting = false
		if err == nil {
			a.handleFeedback(*result.Feedback, descriptors)
		} else if a.lastReportErr == nil {
			a.logger.Warn("could not report to placement", "error", err)
		}
		a.lastReportErr = err
	})
}

func (a *Agent) handleFeedback(feedback reportFeedback, reported []*protocol.Descriptor) {
	if feedback.StopReason != "" {
		a.options.Fail(errors.New(feedback.StopReason))
	}
	a.feedback = feedback
	a.updateCampaignOrder()
	a.applyRanking(&feedback)
	a.ranges.confirmReported(reported, feedback.Confirmed)
	for _, descriptor := range feedback.Newer {
		a.store.ObserveDescriptor(descriptor)
	}
	if feedback.HasStoreRanges {
		a.store.ConfirmRanges(feedback.StoreRanges)
	}
	if feedback.IsRegistrationRequired {
		operation := request{Action: actionRegister, Node: &a.node, ServerGeneration: a.options.ServerGeneration, Revision: feedback.Revision}
		sendRequest(a.sender, protocol.KindWrite, a.loop.Now()+a.timing.Apply(requestTimeout), operation, func(_ response, err error) {
			if err != nil {
				a.logger.Warn("could not register with placement", "error", err)
			}
		})
	}
}
