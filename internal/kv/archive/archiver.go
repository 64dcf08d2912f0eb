// Package archive moves the history of hot ranges to cold ranges. docs/internals/archive.md specifies the protocol.
//
// An Archiver only chooses when to send the operations of a pass. The ranges validate each of them, so any
// number of archivers may run, stop or repeat a pass.
//
// # Invariants
//
//  1. A frozen period never changes.
//  2. A page is copied only if a majority of the hot range's voters have its digest, and none has another.
//  3. A period is purged only after the leader and a majority of each cold range of its span have confirmed it.
//  4. A row that its hot range no longer has is in the archive, and its timestamp is at most the purged bound.
//  5. Each step names its period by ID, so a repeated or delayed step changes nothing.
package archive

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
)

// Settings configures archiving. A zero field selects its default.
type Settings struct {
	// PeriodBytes is the size at which a hot range freezes its first periods. Default: 32 MiB.
	PeriodBytes uint64
	// PeriodDuration is the age at which it freezes a smaller one. Default: a day.
	PeriodDuration time.Duration
	// PurgeDelay is the least time from the choice of a purged bound to the purge. Attempts that started
	// below the bound and are still running then retry. Default: 10 s.
	PurgeDelay time.Duration
	// PageRowCount is the number of rows that are copied at a time. Default: 16,384.
	PageRowCount int
	// CheckInterval is the time between two checks of the hot ranges. Default: 1 s.
	CheckInterval time.Duration
}

func (s Settings) applyDefaults() Settings {
	s.PeriodBytes = cmp.Or(s.PeriodBytes, 32<<20)
	s.PeriodDuration = cmp.Or(s.PeriodDuration, 24*time.Hour)
	s.PurgeDelay = cmp.Or(s.PurgeDelay, 10*time.Second)
	s.PageRowCount = cmp.Or(s.PageRowCount, mvcc.MaxPageRowCount)
	s.CheckInterval = cmp.Or(s.CheckInterval, time.Second)
	return s
}

// A pass writes to every cold range of its span, so periods grow with the archive: by PeriodBytes after each
// periodsPerGrowthStep of them, up to maxGrowthFactor times that size.
const (
	periodsPerGrowthStep = 256
	maxGrowthFactor      = 16
)

// One pass copies at a time, because ranges fill their periods together and a burst of passes delays transfers. A page takes
// three round trips, so that can fall behind. A range that waits with N periods' size allows N passes, up to maxCopyingCount.
const maxCopyingCount = 8

// firstAccountPeriodDivisor ends period 0 of an account range early, because in its layout a miss of the cache reads two rows.
const firstAccountPeriodDivisor = 32

func (s Settings) getPeriodBytes(table keyspace.Table, period uint64) uint64 {
	if table == keyspace.TableAccount && period == 0 {
		return s.PeriodBytes / firstAccountPeriodDivisor
	}
	return s.PeriodBytes * min(1+period/periodsPerGrowthStep, maxGrowthFactor)
}

// Store is the part of *multiraft.Store that an Archiver uses.
type Store interface {
	VisitLeaders(startKey, endKey []byte, visit func(*protocol.Descriptor, multiraft.StateMachine), done func())
}

// Oracle issues fresh timestamps. *oracle.Client implements it.
type Oracle interface {
	GetTimestamp(deadline time.Duration, waiter oracle.Waiter)
}

// Options configures an Archiver.
type Options struct {
	Loop     eventloop.Loop
	Sender   protocol.Sender
	Store    Store
	Logger   *slog.Logger
	Timing   protocol.Timing
	Settings Settings
	Oracle   Oracle
	// GetRoute returns the cached route of key. It lets a write omit the rows of the following ranges.
	GetRoute func(key []byte) (protocol.Route, bool)
	// SpansSites, if set, reports whether a purge must wait for copies in two sites.
	SpansSites func() bool
	// SendToReplica is that of router.Router. It confirms the pages.
	SendToReplica func(address string, deadline time.Duration, operation protocol.Operation)
}

// Status describes the hot ranges that one node leads.
type Status struct {
	// PurgedBoundAge is the highest age of a purged bound, among the ranges that have rows to archive. A range
	// that has never purged counts from the time at which the node first saw such rows.
	PurgedBoundAge time.Duration `json:"purged_bound_age,omitempty"`
	// FrozenAge is the longest time for which a frozen period has waited for its purge.
	FrozenAge time.Duration `json:"frozen_age,omitempty"`
	// FrozenCount is the number of such periods.
	FrozenCount int `json:"frozen_count,omitempty"`
}

// Merge adds the ranges of other to s.
func (s *Status) Merge(other Status) {
	s.PurgedBoundAge, s.FrozenAge = max(s.PurgedBoundAge, other.PurgedBoundAge), max(s.FrozenAge, other.FrozenAge)
	s.FrozenCount += other.FrozenCount
}

// Statistics are counters since the start of an Archiver.
type Statistics struct{ PurgeCount, FailedPassCount, CopiedRowCount uint64 }

// Archiver runs the passes of the hot ranges that one node leads. Each copies one page at a time.
type Archiver struct {
	Options
	ranges     map[protocol.RangeID]*hotRange
	status     Status
	statistics Statistics
	checkTime  time.Duration
	isChecking bool
	// copyingCount passes have not copied their last page yet.
	copyingCount int
	// hasColdRange means that the archive is known to be split from the journals.
	hasColdRange bool
	// lastTimestamp is the latest from the oracle, or zero. It arrived at lastTimestampTime.
	lastTimestamp     uint64
	lastTimestampTime time.Duration
	// nextClockTime is the earliest time at which getAge requests another.
	nextClockTime time.Duration
}

// hotRange is what an Archiver remembers of a range for as long as it leads it.
type hotRange struct {
	// firstRowTime is the time at which the range first had rows, and passTime that at which its latest pass began.
	firstRowTime, passTime time.Duration
	isInPass               bool
	// hasLostPage makes the next pass copy the period from its start.
	hasLostPage bool
}

// Start starts an Archiver.
func Start(options Options) *Archiver {
	options.Settings = options.Settings.applyDefaults()
	a := &Archiver{Options: options}
	eventloop.Repeat(a.Loop, a.Settings.CheckInterval, a.checkRanges)
	return a
}

// GetStatus returns the status of the latest check, with current ages.
func (a *Archiver) GetStatus() Status {
	status, elapsed := a.status, a.Loop.Now()-a.checkTime
	if len(a.ranges) > 0 {
		status.PurgedBoundAge += elapsed
	}
	if status.FrozenCount > 0 {
		status.FrozenAge += elapsed
	}
	return status
}

// GetStatistics returns the current statistics.
func (a *Archiver) GetStatistics() Statistics { return a.statistics }

// checkRanges starts the pass of the due range whose latest pass is the oldest, so that a range whose
// cold ranges are unavailable delays no other.
func (a *Archiver) checkRanges() {
	if a.isChecking {
		return
	}
	a.isChecking = true
	previous, now := a.ranges, a.Loop.Now()
	ranges, total := make(map[protocol.RangeID]*hotRange, len(previous)), Status{}
	var next *pass
	allowedCount := uint64(1)
	a.Store.VisitLeaders(keyspace.TableAccount.GetStartKey(), keyspace.TableJournal.GetStartKey(), func(span *protocol.Descriptor, machine multiraft.StateMachine) {
		periods, isArchived := machine.(*mvcc.Machine).GetPeriods()
		if !isArchived || periods.ActiveBytes == 0 && !periods.HasFrozen() {
			return
		}
		hot := cmp.Or(previous[span.ID], &hotRange{firstRowTime: now})
		ranges[span.ID] = hot
		activeAge := a.getAge(periods.GetFreezeTimestamp(), hot)
		status := Status{PurgedBoundAge: a.getAge(periods.PurgedBound, hot)}
		if periods.HasFrozen() {
			status.FrozenAge, status.FrozenCount = activeAge, 1
		}
		total.Merge(status)
		periodCount := periods.ActiveBytes / max(a.Settings.getPeriodBytes(keyspace.GetTable(span.StartKey), periods.Active), 1)
		if isDue := periods.HasFrozen() || periodCount > 0 || activeAge >= a.Settings.PeriodDuration; !isDue || hot.isInPass {
			return
		}
		if allowedCount = max(allowedCount, periodCount); next == nil || hot.passTime < next.hot.passTime {
			next = &pass{Archiver: a, hot: hot, span: span, period: periods.PurgedCount, purgedID: periods.GetPurgedID(), cursor: periods.Cursor}
			next.watermark = machine.(*mvcc.Machine).MeasurePeriodWatermark()
		}
	}, func() {
		a.ranges, a.status, a.checkTime, a.isChecking = ranges, total, now, false
		if next != nil && a.copyingCount < int(min(allowedCount, maxCopyingCount)) {
			next.hot.passTime = now
			eventloop.Spawn(a.Loop, next.runPass)
		}
	})
}

func (a *Archiver) requestTimestamp(done func(uint64, error)) {
	a.Oracle.GetTimestamp(a.getDeadline(), oracle.WaiterFunc(func(timestamp uint64, err error) {
		if err == nil {
			a.lastTimestamp, a.lastTimestampTime = timestamp, a.Loop.Now()
		}
		done(timestamp, err)
	}))
}

// getAge compares a timestamp with the ledger clock, which can be far ahead of the wall clock. It extrapolates
// a later timestamp, and uses the wall clock until it has one.
func (a *Archiver) getAge(timestamp uint64, hot *hotRange) time.Duration {
	now := a.Loop.Now()
	switch {
	case timestamp == 0:
		return now - hot.firstRowTime
	case timestamp <= a.lastTimestamp:
		return time.Duration(a.lastTimestamp-timestamp) + now - a.lastTimestampTime
	case now >= a.nextClockTime:
		a.nextClockTime = a.getDeadline()
		a.requestTimestamp(func(uint64, error) {})
	}
	return max(0, a.Loop.GetWallTime().Sub(time.Unix(0, int64(timestamp))))
}
