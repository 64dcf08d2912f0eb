package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// Unscaled durations of a pass.
const (
	operationTimeout  = 5 * time.Second
	splitPollInterval = 20 * time.Millisecond
)

const minLargePageBytes = 8 << 10

// errSuperseded ends a pass whose range has split or has been advanced by another archiver.
var errSuperseded = errors.New("the range is not at this step of the pass")

// pass archives one period of one hot range. It continues where an earlier pass has stopped.
type pass struct {
	*Archiver
	task   *eventloop.Task
	hot    *hotRange
	span   *protocol.Descriptor
	period uint64
	cursor []byte
	// purgedID is that of the previous period, or zero.
	purgedID uint64
	// watermark tells a recovery of a cold range where to start. It is zero in a pass that continues an earlier one.
	watermark uint64
	// periodID is known from the freeze on.
	periodID uint64
	// bound becomes the purged bound, no earlier than purgeTime.
	bound     uint64
	purgeTime time.Duration
	// slowVoters are the addresses that have exceeded slowVoterDelay.
	slowVoters []string
	// rows is the current page.
	rows        []mvcc.Row
	isPageLarge bool
}

func (p *pass) runPass(task *eventloop.Task) {
	p.task, p.hot.isInPass, p.copyingCount = task, true, p.copyingCount+1
	err := p.copyPeriod()
	if p.copyingCount--; err == nil {
		p.Loop.Post(p.checkRanges)
		err = p.purgePeriod()
		p.hot.hasLostPage = errors.Is(err, errLostPage)
	}
	if p.hot.isInPass = false; err != nil && !errors.Is(err, errSuperseded) {
		p.statistics.FailedPassCount++
		p.Logger.Warn("could not archive range", "range_id", p.span.ID, "period", p.period, "error", err)
	}
}

func (p *pass) copyPeriod() error {
	if err := p.createColdRange(); err != nil {
		return fmt.Errorf("create the first cold range: %w", err)
	}
	if err := p.freezePeriod(); err != nil {
		return fmt.Errorf("freeze: %w", err)
	}
	if p.hot.hasLostPage || bytes.Compare(p.cursor, p.span.StartKey) < 0 {
		p.cursor = p.span.StartKey
	}
	for bytes.Compare(p.cursor, p.span.EndKey) < 0 {
		if err := p.copyPage(); err != nil {
			return fmt.Errorf("copy rows from key=%x: %w", p.cursor, err)
		}
	}
	return nil
}

// createColdRange asks the range of the pass's own rows, because the first cold range may have no leader.
func (p *pass) createColdRange() error {
	deadline := p.getDeadline()
	sendAdmin := func(action protocol.AdminAction, key []byte) (protocol.AdminResponse, error) {
		return eventloop.Await(p.task, func(done func(protocol.AdminResponse, error)) {
			protocol.SendAdmin(p.Sender, deadline, protocol.AdminRequest{Action: action, Key: key}, done)
		})
	}
	if !p.hasColdRange {
		response, err := sendAdmin(protocol.ActionDescribe, keyspace.AppendArchiveKey(nil, p.span.StartKey))
		if err != nil {
			return err
		}
		p.hasColdRange = keyspace.IsArchiveKey(response.Status.Descriptor.StartKey)
	}
	for !p.hasColdRange {
		response, err := sendAdmin(protocol.ActionSplit, keyspace.GetArchiveStartKey())
		if err != nil {
			return err
		}
		if p.hasColdRange = response.IsDone; !response.IsDone {
			p.task.Sleep(p.Timing.Apply(splitPollInterval))
		}
	}
	return nil
}

// freezePeriod also chooses the bound. Transfers commit until the freeze is applied, so it must be issued afterwards.
func (p *pass) freezePeriod() error {
	timestamp, err := p.fetchTimestamp()
	if err != nil {
		return err
	}
	payload, err := p.execute(protocol.KindWrite, p.span.StartKey, mvcc.AppendFreezePeriod(nil, p.span.StartKey, p.period, timestamp))
	if err != nil {
		return err
	}
	if p.periodID, err = mvcc.DecodePeriodID(payload); err != nil {
		return err
	}
	p.bound, err = p.fetchTimestamp()
	p.purgeTime = p.Loop.Now() + p.Settings.PurgeDelay
	return err
}

func (p *pass) copyPage() error {
	payload, err := p.execute(protocol.KindRead|protocol.KindBackground, p.cursor, mvcc.AppendReadFrozenRows(nil, p.cursor, p.span.EndKey, p.periodID, p.Settings.PageRowCount))
	if err != nil {
		return err
	}
	var endKey []byte
	var digest mvcc.RowDigest
	p.rows = p.rows[:0]
	p.isPageLarge = len(payload) >= minLargePageBytes
	p.processPage(func() {
		endKey, err = mvcc.DecodeRows(payload, func(key, row []byte) error {
			digest.AddRow(key, row)
			p.rows = append(p.rows, mvcc.Row{Key: key, Value: row})
			return nil
		})
	})
	if len(endKey) == 0 {
		endKey = p.span.EndKey
	}
	if err == nil {
		err = p.confirmPage(digest, endKey)
	}
	if err == nil {
		err = p.writeColdRows(p.rows, keyspace.AppendArchiveKey(nil, p.cursor), keyspace.AppendArchiveKey(nil, endKey))
	}
	if err == nil && bytes.Compare(endKey, p.span.EndKey) >= 0 {
		err = p.syncColdCommitIndexes()
	}
	if err == nil {
		_, err = p.execute(protocol.KindWrite, p.cursor, mvcc.AppendAdvanceCursor(nil, p.cursor, endKey, p.periodID))
	}
	if err == nil {
		p.cursor = endKey
		p.statistics.CopiedRowCount += uint64(len(p.rows))
	}
	return err
}

// processPage runs work outside the loop, unless it takes less time than a job does.
func (p *pass) processPage(work func()) {
	if p.isPageLarge {
		p.task.RunBlocking(work)
	} else {
		work()
	}
}

// writeColdRows writes to each cold range in [startKey, endKey), also to one that gets no row.
func (p *pass) writeColdRows(rows []mvcc.Row, startKey, endKey []byte) error {
	countRowsBelow := func(archiveKey []byte) int {
		count, _ := slices.BinarySearchFunc(rows, keyspace.GetHotKey(archiveKey), func(row mvcc.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		return count
	}
	for bytes.Compare(startKey, endKey) < 0 {
		writeEndKey := endKey
		if route, isCached := p.GetRoute(startKey); isCached && bytes.Compare(route.Descriptor.EndKey, endKey) < 0 {
			writeEndKey = route.Descriptor.EndKey
		}
		var write []byte
		p.processPage(func() {
			write = mvcc.AppendArchivePages(nil, startKey, writeEndKey, p.periodID, p.purgedID, p.watermark, rows[:countRowsBelow(writeEndKey)])
		})
		storedEndKey, err := p.execute(protocol.KindWrite|protocol.KindBackground, startKey, write)
		if errors.Is(err, errSuperseded) {
			err = fmt.Errorf("it lacks the purged period with id=%d, so this range cannot purge; restore a backup", p.purgedID)
		}
		if err != nil {
			return fmt.Errorf("write to the cold range of key=%x: %w", startKey, err)
		}
		rows, startKey = rows[countRowsBelow(storedEndKey):], storedEndKey
	}
	return nil
}

// syncColdCommitIndexes commits a write without effect in each cold range of the span. The majority that syncs it also syncs
// the commit index of the pages. Any two voters can then prove after a power cut that they have a period whose cursor is at its end.
func (p *pass) syncColdCommitIndexes() (err error) {
	key, endKey := keyspace.AppendArchiveKey(nil, p.span.StartKey), keyspace.AppendArchiveKey(nil, p.span.EndKey)
	for bytes.Compare(key, endKey) < 0 {
		if key, err = p.execute(protocol.KindWrite|protocol.KindBackground, key, mvcc.AppendArchivePages(nil, key, endKey, 0, 0, 0, nil)); err != nil {
			return fmt.Errorf("sync the commit index of a cold range: %w", err)
		}
	}
	return nil
}

// purgePeriod leaves the right side of a split to that range's own pass.
func (p *pass) purgePeriod() error {
	p.task.Sleep(max(0, p.purgeTime-p.Loop.Now()))
	if err := p.confirmCoverage(); err != nil {
		return err
	}
	if err := p.waitForTwoSites(); err != nil {
		return err
	}
	if _, err := p.execute(protocol.KindWrite, p.span.StartKey, mvcc.AppendPurgePeriod(nil, p.span.StartKey, p.periodID, p.bound)); err != nil {
		return fmt.Errorf("purge: %w", err)
	}
	p.statistics.PurgeCount++
	p.Logger.Info("archived period", "range_id", p.span.ID, "period", p.period, "purged_bound", p.bound)
	return nil
}

func (a *Archiver) getDeadline() time.Duration {
	return a.Loop.Now() + a.Timing.Apply(operationTimeout)
}

func (p *pass) fetchTimestamp() (uint64, error) {
	return eventloop.Await(p.task, p.requestTimestamp)
}

// execute returns the payload of an operation that yields StatusOK.
func (p *pass) execute(kind protocol.Kind, key, operation []byte) ([]byte, error) {
	result, err := eventloop.Await(p.task, func(done func([]byte, error)) {
		p.Sender.Send(kind, p.getDeadline(), &protocol.EncodedOperation{Key: key, Payload: operation, Done: done})
	})
	if err != nil {
		return nil, err
	}
	switch status, payload := mvcc.CutStatus(result); status {
	case mvcc.StatusOK:
		return payload, nil
	case mvcc.StatusRejected:
		return nil, errSuperseded
	default:
		return nil, fmt.Errorf("range answered with status=%d", status)
	}
}
