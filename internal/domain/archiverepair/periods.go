package archiverepair

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// chooseRequiredCoverage must follow the last restored row. It returns zero if nothing has been archived.
func (r *repairer) chooseRequiredCoverage() (periodID uint64, _ error) {
	descriptor, err := r.describeRange(keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey()))
	if err != nil || !keyspace.IsArchiveKey(descriptor.StartKey) {
		return 0, err
	}
	return r.getTimestamp()
}

// archiveLaterPeriods fails until each request range has purged a period after next.RequiredCoverage. It freezes such a period, which the range's archiver then copies.
func (r *repairer) archiveLaterPeriods(next *head) error {
	return r.visitRequestRanges(func(hot *mvcc.Survey) error {
		if hot.PurgedID >= next.RequiredCoverage {
			return nil
		}
		if hot.FrozenID == 0 {
			timestamp, err := r.getTimestamp()
			if err == nil {
				_, err = r.executeOperation(protocol.KindWrite, mvcc.AppendFreezePeriod(nil, hot.StartKey, hot.PurgedCount, timestamp))
			}
			if err != nil {
				return fmt.Errorf("freeze period=%d of the request range at key=%x: %w", hot.PurgedCount, hot.StartKey, err)
			}
		}
		return newUnpurgedError(hot)
	})
}

// requireNoEarlierFrozenPeriod fails while a request range keeps rows that it may have copied before timestamp. They would hide the loss of those copies until their purge.
func (r *repairer) requireNoEarlierFrozenPeriod(timestamp uint64) error {
	return r.visitRequestRanges(func(hot *mvcc.Survey) error {
		if hot.FrozenID != 0 && hot.FrozenID < timestamp && bytes.Compare(hot.Cursor, hot.StartKey) > 0 {
			return newUnpurgedError(hot)
		}
		return nil
	})
}

func newUnpurgedError(hot *mvcc.Survey) error {
	return fmt.Errorf("the request range at key=%x has not yet purged period=%d", hot.StartKey, hot.PurgedCount)
}

// visitRequestRanges returns the first error of visit, after it has visited all ranges.
func (r *repairer) visitRequestRanges(visit func(hot *mvcc.Survey) error) (visitErr error) {
	for key := keyspace.TableRequest.GetStartKey(); keyspace.GetTable(key) == keyspace.TableRequest; {
		var hot mvcc.Survey
		payload, err := r.executeOperation(protocol.KindRead, mvcc.AppendSurvey(nil, key, nil))
		if err == nil {
			err = json.Unmarshal(payload, &hot)
		}
		if err != nil {
			return fmt.Errorf("read the periods of the request range at key=%x: %w", key, err)
		}
		visitErr, key = cmp.Or(visitErr, visit(&hot)), hot.EndKey
	}
	return visitErr
}

// executeOperation returns the payload of an operation that must yield mvcc.StatusOK.
func (r *repairer) executeOperation(kind protocol.Kind, operation []byte) ([]byte, error) {
	return eventloop.Await(r.task, func(done func([]byte, error)) {
		r.Transactions.GetBackgroundClient().ExecuteOperation(kind, mvcc.GetOperationKey(operation), operation, r.deadline, func(status mvcc.Status, payload []byte, err error) {
			if err == nil && status != mvcc.StatusOK {
				err = fmt.Errorf("status=%d", status)
			}
			done(bytes.Clone(payload), err)
		})
	})
}
