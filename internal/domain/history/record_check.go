package history

import (
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// checkHistoryRecords refuses a record that no key of the log has signed. A stored record can be reversed, so it moves money.
func (s *Service) checkHistoryRecords(task *eventloop.Task, rows []mvcc.Row, deadline time.Duration) (err error) {
	if len(rows) == 0 || keyspace.GetTable(rows[0].Key) != keyspace.TableEvidence {
		return nil
	}
	var leaves []evidence.Leaf
	if task.RunBlocking(func() { leaves, err = parseHistoryRecords(rows) }); err != nil {
		return err
	}
	certificates, rootKey := map[evidence.KeyID]*evidence.KeyChange{}, s.log.GetLastHead().RootKey
	for index := range leaves {
		leaf := &leaves[index]
		if leaf.KeyChange != nil || certificates[leaf.KeyID] != nil {
			continue
		}
		certificate, err := s.log.ReadCertificate(task, leaf.KeyID, deadline)
		if errors.Is(err, txn.ErrNotFound) || err == nil && certificate.CheckCertificate(rootKey, evidence.PurposeRecords) != nil {
			return newHistoryRecordError(leaf.TransferID, fmt.Errorf("key_id=%s is no signing key of this log", leaf.KeyID))
		} else if err != nil {
			return err
		}
		certificates[leaf.KeyID] = certificate
	}
	task.RunBlocking(func() {
		signatures := new(evidence.SignatureCache)
		for index := 0; index < len(leaves) && err == nil; index++ {
			leaf := &leaves[index]
			if leaf.KeyChange != nil {
				err = leaf.CheckKeyChange(rootKey)
			} else {
				err = leaf.CheckSignature(certificates[leaf.KeyID], signatures)
			}
			if err != nil {
				err = newHistoryRecordError(leaf.TransferID, err)
			}
		}
	})
	return err
}

func newHistoryRecordError(transferID uint64, err error) error {
	return fmt.Errorf("%w: the row with transfer_id=%d is no record of this log: %w", sealer.ErrInvalidArgument, transferID, err)
}

// parseHistoryRecords returns the committed records among rows of the evidence table.
func parseHistoryRecords(rows []mvcc.Row) (leaves []evidence.Leaf, _ error) {
	for _, row := range rows {
		attempt, err := mvcc.DecodeAttemptRow(row.Key, row.Value)
		if err == nil && attempt.Committed != nil {
			leaf := evidence.Leaf{CommitTimestamp: attempt.Committed.CommitTimestamp}
			if leaf.Signed, leaf.Record, err = evidence.ParseStored(attempt.Committed.Value); err == nil && leaf.TransferID != attempt.StartTimestamp {
				err = fmt.Errorf("it holds the record with transfer_id=%d", leaf.TransferID)
			}
			leaves = append(leaves, leaf)
		}
		if err != nil {
			return nil, newHistoryRecordError(attempt.StartTimestamp, err)
		}
	}
	return leaves, nil
}

// CountHistoryRecords implements the call of that name in evidence.proto. A signed record need not be in the log, so an audit
// compares the number of all stored ones with the log's.
func (s *Service) CountHistoryRecords(task *eventloop.Task, request *kaldenv1.AuditScanRequest, deadline time.Duration) (*kaldenv1.CountHistoryRecordsResponse, error) {
	history, err := s.ReadHistory(task, deadline)
	response := &kaldenv1.CountHistoryRecordsResponse{SnapshotTreeSize: history.TreeSize}
	if err != nil || history.Timestamp == 0 {
		return response, err
	}
	scan, err := s.log.NewSegmentScan(task, request, history.Timestamp, deadline)
	if err != nil || scan.MinTimestamp > scan.Timestamp {
		return response, err
	}
	page, err := eventloop.Await(task, func(done func(txn.Page[mvcc.AttemptRow], error)) {
		s.transactions.GetBackgroundClient().ScanAttempts(scan, deadline, done)
	})
	for _, row := range page.Items {
		if row.Committed != nil && row.Committed.CommitTimestamp <= history.Timestamp {
			response.RecordCount++
		}
	}
	if page.Next != nil {
		response.NextPageToken = page.Next.StartKey
	}
	return response, err
}
