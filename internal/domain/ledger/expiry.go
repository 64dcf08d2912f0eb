package ledger

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// expiryInterval is the time between the starts of two rounds without a backlog.
	expiryInterval = time.Second
	// A standby scans every standbyInterval, and expires the holds of a shard whose oldest due hold has been the same for
	// expiryTakeoverDelay. Both are before scaling.
	standbyInterval     = 2 * time.Second
	expiryTakeoverDelay = 1500 * time.Millisecond
	// expiryTimeout, before scaling, bounds a scan and an expiry.
	expiryTimeout = 2 * time.Second
	// expiriesPerTick expiries start per expiryTick, which is 25,000 a second. maxExpiryCount
	// in flight reach that rate at a latency of 40 ms, and slow down with the cluster beyond it.
	expiriesPerTick = 50
	expiryTick      = 2 * time.Millisecond
	maxExpiryCount  = 1024
	// Clients can create holds faster than that. While expiries commit over maxExpiryDelay after their deadlines, both limits
	// therefore rise, to at most maxExpiryBoost times their values.
	maxExpiryDelay = 3 * expiryInterval / 2
	maxExpiryBoost = 16
	// They rise by at most expiriesPerHold for each new hold in flight, which covers the holds of a few other gateways.
	// A backlog alone raises nothing, because its expiries would crowd out transfers.
	expiriesPerHold = 4
	// While the log does not grow, a scan also covers the next idleLookahead, and its shard is not scanned again until a
	// hold is due. Scans every second would keep the stores of an idle cluster active.
	idleLookahead = 30 * time.Second
	// maxIdleSealingLag bounds the age of a checkpoint whose record count shows that no hold is new.
	maxIdleSealingLag = 3 * time.Second
)

// ExpiryOptions configures StartExpiry.
type ExpiryOptions struct {
	Timing protocol.Timing
	Logger *slog.Logger
	// GetSealedState returns a timestamp up to which all attempts are decided, the number of records up to it, and whether
	// this gateway should expire holds at once, or else be a standby. Any number of gateways may expire a hold concurrently.
	GetSealedState func() (timestamp, recordCount uint64, isActive bool)
}

// expiryShard is the progress of the scans of one shard.
type expiryShard struct {
	// No hold that is due below floor is pending, or ever will be. Scans start there, because they
	// step over the tombstone of each closed hold.
	floor uint64
	// window bounds the due timestamps of a pass, so that a long run of tombstones cannot make every scan time out.
	window uint64
	// next is the following page of the current pass, or nil. nextFloor is the floor after that pass.
	next      *txn.Scan
	nextFloor uint64
	// No hold is due below idleBound, unless the log has grown since the scan that set it.
	idleBound uint64
	// isTruncated means that window ends the current or last pass before the present, and that no scan of it has failed.
	isTruncated bool
	// oldestID is the first due hold of the last pass, and oldestTime the loop time at which a pass first began with it.
	oldestID   keyspace.CellID
	oldestTime time.Duration
}

// expirer writes the expiry of each pending hold that is due.
type expirer struct {
	ExpiryOptions
	ledger       *Ledger
	loop         eventloop.Loop
	shards       [keyspace.CellShardCount]expiryShard
	runningCount int
	// extraCount is added to maxExpiryCount, and raises the rate in proportion.
	extraCount int
	// recordCount is that of the previous round.
	recordCount uint64
	isStandby   bool
}

// StartExpiry starts the task that expires holds. It may be called before the loop runs.
func (l *Ledger) StartExpiry(options ExpiryOptions) {
	e := &expirer{ExpiryOptions: options, ledger: l, loop: l.transactions.GetLoop()}
	l.expirer = e
	e.loop.Post(func() { eventloop.Spawn(e.loop, e.runRounds) })
}

// RescanHolds forgets which holds are closed, because a range recovery can give up the records that closed them.
// It requires StartExpiry.
func (l *Ledger) RescanHolds() { clear(l.expirer.shards[:]) }

func (e *expirer) getDeadline() time.Duration { return e.loop.Now() + e.Timing.Apply(expiryTimeout) }

func (e *expirer) runRounds(task *eventloop.Task) {
	var standbyScanTime time.Duration
	for hasBacklog, startTime := false, e.loop.Now(); ; {
		if hasBacklog {
			standbyScanTime = 0
		} else {
			task.Sleep(max(0, startTime+expiryInterval-e.loop.Now()))
		}
		hasBacklog, startTime = false, e.loop.Now()
		sealedTimestamp, recordCount, isActive := e.GetSealedState()
		maxSealingLag := maxIdleSealingLag
		if e.isStandby = !isActive; e.isStandby {
			if startTime < standbyScanTime {
				continue
			}
			// A standby's copy of the sealed state is older.
			standbyScanTime, maxSealingLag = startTime+e.Timing.Apply(standbyInterval), maxSealingLag+standbyInterval
		}
		now, err := eventloop.Await(task, func(done func(uint64, error)) { e.ledger.transactions.GetTimestamp(e.getDeadline(), done) })
		if err != nil {
			continue
		}
		isIdle := recordCount == e.recordCount && now < sealedTimestamp+uint64(e.Timing.Apply(maxSealingLag))
		e.recordCount = recordCount
		pages := e.scanShards(task, now, sealedTimestamp, isIdle)
		e.expireHolds(task, pages, now)
		for index := range e.shards {
			hasBacklog = hasBacklog || e.shards[index].next != nil || e.shards[index].isTruncated
		}
	}
}

// scanShards returns one page of the due holds of each shard.
func (e *expirer) scanShards(task *eventloop.Task, now, sealedTimestamp uint64, isIdle bool) (pages [keyspace.CellShardCount][]txn.CellRow) {
	task.Wait(func(done func()) {
		pendingCount := len(e.shards)
		for index := range e.shards {
			e.scanShard(index, now, sealedTimestamp, isIdle, func(rows []txn.CellRow) {
				pages[index] = rows
				if pendingCount--; pendingCount == 0 {
					done()
				}
			})
		}
	})
	return pages
}

// scanShard relies on a hold being due after its start timestamp: one that is due by sealedTimestamp
// has its cell or its lock by now, or never commits.
func (e *expirer) scanShard(index int, now, sealedTimestamp uint64, isIdle bool, done func([]txn.CellRow)) {
	shard := &e.shards[index]
	if isIdle && now < shard.idleBound {
		done(nil)
		return
	}
	// end remains zero for a later page of a pass, which does not show whether the earlier ones have gained a hold.
	var end uint64
	if shard.idleBound = 0; shard.next == nil {
		if end = now; isIdle {
			end += uint64(idleLookahead)
		}
		if shard.window != 0 {
			end = min(end, shard.floor+shard.window)
		}
		shard.isTruncated = end < now
		shard.nextFloor = max(shard.floor, min(end, sealedTimestamp))
		shard.next = &txn.Scan{StartKey: keyspace.AppendCellBound(nil, index, shard.floor), EndKey: keyspace.AppendCellBound(nil, index, end), Timestamp: now}
	}
	e.ledger.transactions.GetBackgroundClient().ScanOpenCells(*shard.next, e.getDeadline(), func(page txn.Page[txn.CellRow], err error) {
		if len(page.Items) > 0 {
			shard.idleBound = min(end, page.Items[0].ID.DueTimestamp)
		} else if err == nil && page.Next == nil {
			shard.idleBound = end
		}
		if dueCount := slices.IndexFunc(page.Items, func(row txn.CellRow) bool { return row.ID.DueTimestamp >= now }); dueCount >= 0 {
			page.Items, page.Next = page.Items[:dueCount], nil
		}
		dueRows, isFirstPage := page.Items, end != 0
		if e.isStandby && isFirstPage && len(dueRows) > 0 && shard.measureStall(dueRows[0].ID, e.loop.Now()) < e.Timing.Apply(expiryTakeoverDelay) {
			dueRows, page.Next = nil, nil
		}
		shard.observePage(page, err, now)
		done(dueRows)
	})
}

// measureStall returns for how long oldestID has been the first due hold.
func (s *expiryShard) measureStall(oldestID keyspace.CellID, loopTime time.Duration) time.Duration {
	if oldestID != s.oldestID {
		s.oldestID, s.oldestTime = oldestID, loopTime
	}
	return loopTime - s.oldestTime
}

func (s *expiryShard) observePage(page txn.Page[txn.CellRow], err error, now uint64) {
	if len(page.Items) > 0 {
		s.nextFloor = min(s.nextFloor, page.Items[0].ID.DueTimestamp)
	}
	switch s.next, s.isTruncated = page.Next, s.isTruncated && err == nil; {
	case errors.Is(err, protocol.ErrDeadlineExceeded):
		s.window = max(min(cmp.Or(s.window, now), now-s.floor)/2, uint64(time.Minute))
	case err == nil && s.next == nil:
		if s.floor, s.window = s.nextFloor, 2*s.window; s.window >= now {
			s.window = 0
		}
	}
}

// expireHolds takes from the shards in turn, and returns when all expiries have ended. A later pass repeats
// those that fail.
func (e *expirer) expireHolds(task *eventloop.Task, pages [keyspace.CellShardCount][]txn.CellRow, now uint64) {
	startedCount := 0
	for position, hasMore := 0, true; hasMore; position++ {
		hasMore = false
		for _, page := range pages {
			if position >= len(page) {
				continue
			}
			if hasMore = true; page[position].StartTimestamp == 0 {
				continue
			}
			if startedCount++; startedCount >= expiriesPerTick*e.getExpiryLimit()/maxExpiryCount {
				startedCount = 0
				task.Sleep(expiryTick)
			}
			for e.runningCount >= e.getExpiryLimit() {
				task.Sleep(expiryTick)
			}
			e.startExpiry(&page[position], now)
		}
	}
	for e.runningCount > 0 {
		task.Sleep(expiryTick)
	}
}

func (e *expirer) getExpiryLimit() int {
	return maxExpiryCount + min(e.extraCount, expiriesPerHold*int(e.ledger.runningHoldCount.Load()))
}

// adjustLimits doubles the limits per round trip while holds are late. It lowers them before expiries time out, and
// not for those that fail at once, as beside an unavailable range.
func (e *expirer) adjustLimits(result *txn.Result, dueTimestamp uint64, latency time.Duration) {
	switch isSlow := latency > e.Timing.Apply(expiryTimeout)/2; {
	case !isSlow && result.Outcome != txn.OutcomeCommitted:
	case !isSlow && result.Timestamp > dueTimestamp+uint64(maxExpiryDelay):
		e.extraCount = min(e.extraCount+1, (maxExpiryBoost-1)*maxExpiryCount)
	default:
		e.extraCount = max(e.extraCount-1, 0)
	}
}

func (e *expirer) startExpiry(row *txn.CellRow, now uint64) {
	hold, err := decodeHold(row)
	if err != nil {
		e.Logger.Error("cannot expire a hold", "error", err)
		return
	}
	drafted := draft{record: hold.newRelease(evidence.TypeExpiry)}
	if sealedTimestamp, _, _ := e.GetSealedState(); hold.commitTimestamp > sealedTimestamp {
		drafted.replacedCommit = hold.commitTimestamp
	}
	write := newRecordWrite("", evidence.ComputeExpiryDigest(hold.id.RecordID), computeFingerprint(drafted.record), drafted)
	write.transaction.StartFloor, write.transaction.FailsIfRepeated = now, true
	e.runningCount++
	startTime, dueTimestamp := e.loop.Now(), row.ID.DueTimestamp
	write.Start(e.ledger, e.getDeadline(), func() {
		e.adjustLimits(&write.result, dueTimestamp, e.loop.Now()-startTime)
		if e.runningCount--; write.result.Outcome == txn.OutcomeRefused {
			e.Logger.Error("the expiry of a hold was refused", "hold_id", hold.id.RecordID, "reason", write.result.Reason)
		}
	})
}
