package history

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// The exported methods in this file implement the calls of the same names in history.proto.

func (s *Service) readRestoredHistory(task *eventloop.Task, deadline time.Duration) (Progress, error) {
	current, err := s.ReadHistory(task, deadline)
	if err == nil && current.Timestamp == 0 {
		err = ErrNoSnapshotRestore
	}
	return current, err
}

// GetHistory describes the history that the restore has omitted.
func (s *Service) GetHistory(task *eventloop.Task, _ *kaldenv1.GetHistoryRequest, deadline time.Duration) (*kaldenv1.GetHistoryResponse, error) {
	current, err := s.readRestoredHistory(task, deadline)
	return &kaldenv1.GetHistoryResponse{Status: current.GetStatus(), Origin: current.Origin, TailCount: uint32(s.log.GetLastHead().TailCount), HistoryKey: current.PublicKey}, err
}

// AttachHistory stores a prefix of a page, as background work.
func (s *Service) AttachHistory(task *eventloop.Task, request *kaldenv1.AttachHistoryRequest, deadline time.Duration) (*kaldenv1.AttachHistoryResponse, error) {
	var err error
	if s.log.GetLastHead().Snapshot.Timestamp == 0 {
		_, err = s.readRestoredHistory(task, deadline)
	}
	var page txn.HistoryPage
	if snapshotTimestamp := s.log.GetLastHead().Snapshot.Timestamp; err == nil {
		task.RunBlocking(func() { page, err = decodeHistoryPage(request, snapshotTimestamp) })
	}
	if err == nil && !request.IsProbe {
		err = s.checkPageSignature(task, request, deadline)
	}
	if err == nil {
		err = s.checkHistoryRecords(task, page.Rows, deadline)
	}
	if err != nil {
		return nil, err
	}
	nextKey, isLacking, err := s.transactions.AttachHistory(task, page, deadline)
	return &kaldenv1.AttachHistoryResponse{NextKey: nextKey, IsLacking: isLacking}, err
}

func decodeHistoryPage(request *kaldenv1.AttachHistoryRequest, snapshotTimestamp uint64) (txn.HistoryPage, error) {
	page := txn.HistoryPage{
		HistoryInterval: mvcc.HistoryInterval{Low: request.LowTimestamp, High: request.HighTimestamp},
		StartKey:        request.StartKey, EndKey: request.EndKey, IsProbe: request.IsProbe,
	}
	isInTable := func(table keyspace.Table) bool {
		return bytes.HasPrefix(page.StartKey, table.GetStartKey()) && bytes.Compare(page.EndKey, table.GetEndKey()) <= 0
	}
	switch {
	case page.Low >= page.High || page.High > snapshotTimestamp:
		return page, fmt.Errorf("%w: high_timestamp=%d must be above low_timestamp=%d, and at most the snapshot's %d", sealer.ErrInvalidArgument, page.High, page.Low, snapshotTimestamp)
	case bytes.Compare(page.StartKey, page.EndKey) >= 0 || !isInTable(keyspace.TableEvidence) && !isInTable(keyspace.TableJournal):
		return page, fmt.Errorf("%w: start_key=%.32x and end_key=%.32x are no span of the evidence or the journal table", sealer.ErrInvalidArgument, page.StartKey, page.EndKey)
	}
	var previousKey []byte
	for reader := codec.NewReader(request.Rows); reader.Len() > 0; {
		row := mvcc.Row{Key: reader.ReadBytes(), Value: reader.ReadBytes()}
		isInOrder := bytes.Compare(previousKey, row.Key) < 0 && bytes.Compare(page.StartKey, row.Key) <= 0 && bytes.Compare(row.Key, page.EndKey) < 0
		if !isInOrder || !page.ContainsRow(row.Key, row.Value) {
			return page, fmt.Errorf("%w: rows[%d] with key=%.32x is malformed, out of order, or outside the page", sealer.ErrInvalidArgument, len(page.Rows), row.Key)
		}
		page.Rows, previousKey = append(page.Rows, row), row.Key
	}
	return page, nil
}

// ConfirmHistory adds records to the progress.
func (s *Service) ConfirmHistory(task *eventloop.Task, request *kaldenv1.ConfirmHistoryRequest, deadline time.Duration) (*kaldenv1.HistoryStatus, error) {
	for {
		current, err := s.readRestoredHistory(task, deadline)
		if err == nil && (request.StartIndex >= request.EndIndex || request.EndIndex > current.TreeSize) {
			err = fmt.Errorf("%w: end_index=%d must be above start_index=%d, and at most %d", sealer.ErrInvalidArgument, request.EndIndex, request.StartIndex, current.TreeSize)
		}
		if err != nil || current.IsAttached() {
			return current.GetStatus(), err
		}
		current.addSpan(indexSpan{request.StartIndex, request.EndIndex})
		_, err = eventloop.Await(task, func(done func(txn.JournalHead, error)) {
			s.transactions.AppendJournal(current.NewAppend(), deadline, done)
		})
		if !errors.Is(err, txn.ErrJournalConflict) {
			return current.GetStatus(), err
		}
	}
}
