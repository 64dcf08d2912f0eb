package txn

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// maxAttachedRangeCount bounds the ranges that one call of AttachHistory visits.
const maxAttachedRangeCount = 64

// ErrMissingHistory reports a read that needs rows which a restore from a snapshot has not attached yet.
var ErrMissingHistory = fmt.Errorf("is not attached yet (`kalden restore-history` attaches it), so %w", ErrUnavailable)

// MissingHistoryError is an ErrMissingHistory. Only outcomes up to Bound are missing.
type MissingHistoryError struct{ Bound uint64 }

func (e MissingHistoryError) Error() string {
	return fmt.Sprintf("the history up to timestamp=%d %v", e.Bound, ErrMissingHistory)
}

func (MissingHistoryError) Unwrap() error { return ErrMissingHistory }

// getMissingBound returns 0 unless the read has failed with a MissingHistoryError.
func (r reply) getMissingBound() uint64 {
	missing, _ := errors.AsType[MissingHistoryError](r.err)
	return missing.Bound
}

// HistoryPage has all rows of an interval in [StartKey, EndKey), in ascending order.
type HistoryPage struct {
	mvcc.HistoryInterval
	StartKey, EndKey []byte
	Rows             []mvcc.Row
	// IsProbe writes nothing.
	IsProbe bool
}

// AttachHistory stores a prefix of page, and returns the key from which to continue. The ranges have the interval from
// page.StartKey up to that key, which can exceed page.EndKey. isLacking means that its range needs rows that page cannot
// give it; after the loss of an earlier page, that key is below page.StartKey. Only the writes are background work: a survey
// is small, and would wait as long as a page.
func (c *Client) AttachHistory(task *eventloop.Task, page HistoryPage, deadline time.Duration) (nextKey []byte, isLacking bool, _ error) {
	execute := func(sender *Client, kind protocol.Kind, key, operation []byte) ([]byte, error) {
		return eventloop.Await(task, func(done func([]byte, error)) {
			sender.sendOperation(kind, deadline, key, operation, func(answer reply) { done(bytes.Clone(answer.payload), answer.err) })
		})
	}
	countRowsBelow := func(key []byte) int {
		count, _ := slices.BinarySearchFunc(page.Rows, key, func(row mvcc.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		return count
	}
	nextKey = page.StartKey
	for count := 0; count < maxAttachedRangeCount && bytes.Compare(nextKey, page.EndKey) < 0; count++ {
		var survey mvcc.Survey
		payload, err := execute(c, protocol.KindRead, nextKey, mvcc.AppendSurvey(nil, nextKey, nil))
		if err == nil {
			err = json.Unmarshal(payload, &survey)
		}
		if err != nil {
			return nil, false, err
		}
		if nextKey = survey.Missing.GetNextKey(page.HistoryInterval, survey.StartKey, survey.EndKey); bytes.Equal(nextKey, survey.EndKey) {
			continue
		}
		if page.IsProbe || bytes.Compare(nextKey, page.StartKey) < 0 || bytes.Compare(nextKey, page.EndKey) >= 0 {
			return nextKey, true, nil
		}
		var write []byte
		task.RunBlocking(func() {
			endKey := slices.MinFunc([][]byte{page.EndKey, survey.EndKey}, bytes.Compare)
			write = mvcc.AppendAttachHistory(nil, nextKey, endKey, page.HistoryInterval, page.Rows[countRowsBelow(nextKey):countRowsBelow(endKey)])
		})
		if nextKey, err = execute(c.GetBackgroundClient(), protocol.KindWrite, nextKey, write); err != nil {
			return nil, false, err
		}
	}
	return nextKey, false, nil
}
