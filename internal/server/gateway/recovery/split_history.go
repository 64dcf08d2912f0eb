package recovery

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// A cold range can end inside the history of an account, of which it then has the newer part. Its oldest entry continues a row that
// is in a later cold range or is not archived yet. The replay may have to write that row first, so it is read only when it is needed.

// splitHistory is the last account of one cold range.
type splitHistory struct {
	// deferred has the commits that wait until previous is read.
	deferred []deferredCommit
	// previous is the newest row beyond the range, or the zero value if the account has none.
	previous mvcc.Row
	isRead   bool
}

type deferredCommit struct {
	coldKey, prewrite []byte
	timestamp         uint64
}

type splitHistories map[*incompleteRange]*splitHistory

// findOlderKeys returns the hot keys of the rows of an account that lie beyond the cold range, or nil if it has no such keys.
func (r *incompleteRange) findOlderKeys(accountKey []byte) (startKey, endKey []byte) {
	if keyspace.IsInCellShard(accountKey) || !bytes.HasPrefix(r.EndKey, keyspace.AppendArchiveKey(nil, accountKey)) {
		return nil, nil
	}
	return keyspace.GetHotKey(r.EndKey), getNextKey(keyspace.AppendDescending(slices.Clip(accountKey), 0))
}

// addCommitStep does no I/O, so it may run outside the loop.
func (h splitHistories) addCommitStep(cold *incompleteRange, key, prewrite []byte, commit uint64) {
	coldKey := mvcc.GetCommittedRowKey(key, commit)
	if startKey, _ := cold.findOlderKeys(key); startKey == nil {
		cold.steps = mvcc.AppendCommitStep(cold.steps, coldKey, prewrite, commit, mvcc.Row{})
		return
	}
	if h[cold] = cmp.Or(h[cold], &splitHistory{}); h[cold].isRead {
		cold.steps = mvcc.AppendCommitStep(cold.steps, coldKey, prewrite, commit, h[cold].previous)
	} else {
		h[cold].deferred = append(h[cold].deferred, deferredCommit{coldKey, bytes.Clone(prewrite), commit})
	}
}

// continueSplitHistories adds the steps of the deferred commits, from the oldest part of a history to the newest.
func (c *rangeClient) continueSplitHistories(histories splitHistories, ranges []*incompleteRange) error {
	for _, cold := range slices.Backward(ranges) {
		history := histories[cold]
		if history == nil || history.isRead {
			continue
		}
		accountKey, _, _ := keyspace.CutAccountKey(keyspace.GetHotKey(cold.EndKey))
		err := c.flushSteps(0, ranges...)
		if err == nil {
			history.previous, err = c.readFirstRow(cold.findOlderKeys(accountKey))
		}
		if err != nil {
			return err
		}
		for _, next := range history.deferred {
			cold.steps = mvcc.AppendCommitStep(cold.steps, next.coldKey, next.prewrite, next.timestamp, history.previous)
		}
		history.deferred, history.isRead = nil, true
	}
	return nil
}

// readFirstRow returns the first row of the hot keys in [startKey, endKey), under its archive key. It asks the hot ranges first, because rows move to the archive.
func (c *rangeClient) readFirstRow(startKey, endKey []byte) (first mvcc.Row, _ error) {
	for _, prefix := range [][]byte{nil, keyspace.GetArchiveStartKey()} {
		for key, endKey := slices.Concat(prefix, startKey), slices.Concat(prefix, endKey); bytes.Compare(key, endKey) < 0; {
			survey, err := c.surveyRange(key, endKey)
			if target := c.ranges.findRange(key); err == nil && (target == nil || !target.lacksHistory) {
				err = requireHistory(&survey)
			}
			if err != nil {
				return first, err
			}
			if key = survey.EndKey; survey.FirstRow.Key == nil {
				continue
			}
			if coldKey := keyspace.AppendArchiveKey(nil, survey.FirstRow.Key[len(prefix):]); first.Key == nil || bytes.Compare(coldKey, first.Key) < 0 {
				first = mvcc.Row{Key: coldKey, Value: survey.FirstRow.Value}
			}
			break
		}
	}
	return first, nil
}

// findOlderEntry returns the newest entry of an account beyond the cold range, or the zero value, which its first entry follows.
func (c *rangeClient) findOlderEntry(cold *incompleteRange, accountKey []byte) (older mvcc.Trace, err error) {
	startKey, endKey := cold.findOlderKeys(accountKey)
	if startKey == nil {
		return older, nil
	}
	keepNewest := func(row mvcc.Trace) {
		if row.IsEntry && row.SequenceNumber > older.SequenceNumber {
			older = row
		}
	}
	err = cmp.Or(c.visitTraces(startKey, endKey, 0, keepNewest), c.visitTraces(cold.EndKey, keyspace.AppendArchiveKey(nil, endKey), 0, keepNewest))
	return older, err
}
