package ledger

import (
	"cmp"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/kv/txn"
)

// storedTransfer is a record and its reversal.
type storedTransfer struct {
	// record is nil if none has committed.
	record          *evidence.Record
	commitTimestamp uint64
	// reversal is the zero value unless the record is reversible.
	reversal txn.CellRow
}

func (t *storedTransfer) isReversible() bool {
	return t.record != nil && t.record.Type == evidence.TypeTransfer && t.record.Transfer.Reverses == 0
}

func readTransfer(client *txn.Client, transferID uint64, deadline time.Duration, done func(storedTransfer, error)) {
	readRecord(client, transferID, deadline, func(record *evidence.Record, commitTimestamp uint64, err error) {
		stored := storedTransfer{record: record, commitTimestamp: commitTimestamp}
		if err != nil || !stored.isReversible() {
			done(stored, err)
			return
		}
		client.ReadCell(getReversalCellID(transferID), deadline, func(row txn.CellRow, err error) {
			stored.reversal = row
			done(stored, err)
		})
	})
}

// NewReverseTransferCall prepares a reversal by the client identity caller, who must be allowed request.Force.
func NewReverseTransferCall(caller string, request *kaldenv1.ReverseTransferRequest) Call[*kaldenv1.TransferResult] {
	err := cmp.Or(validateRequestKey(request.GetRequestKey()), validateRecordID("transfer_id", request.GetTransferId()), validateReference(request.GetReference()))
	if err != nil {
		return newInvalidCall(caller, request.GetRequestKey(), err)
	}
	requested := evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{Reverses: request.TransferId, Force: request.Force, Reference: request.Reference}}
	return newRecordCall(caller, request.RequestKey, &requested, func(client *txn.Client, deadline time.Duration, done func(draft, error)) {
		readTransfer(client, requested.Transfer.Reverses, deadline, func(original storedTransfer, err error) { done(draftReversal(requested, &original), err) })
	})
}

func draftReversal(record evidence.Record, original *storedTransfer) draft {
	refusal := &txn.Refusal{Subject: strconv.FormatUint(record.Transfer.Reverses, 10)}
	switch {
	case original.record == nil:
		refusal.Reason = reasonTransferNotFound
	case !original.isReversible():
		refusal.Reason = reasonNotReversible
	case original.reversal.IsFinal:
		refusal.Reason = reasonAlreadyReversed
	default:
		record.Transfer.ValueDate = original.record.Transfer.ValueDate
		for _, posting := range original.record.Transfer.Postings {
			posting.DebitAccountID, posting.CreditAccountID = posting.CreditAccountID, posting.DebitAccountID
			record.Transfer.Postings = append(record.Transfer.Postings, posting)
		}
		return draft{record: &record, absenceBound: original.reversal.AbsenceBound}
	}
	return draft{refusal: refusal}
}

// NewGetTransferCall prepares the read of a transfer, a capture or a reversal.
func NewGetTransferCall(request *kaldenv1.GetTransferRequest) Call[*kaldenv1.Transfer] {
	transferID := request.GetTransferId()
	return &queryCall[storedTransfer, *kaldenv1.Transfer]{
		query: func(client *txn.Client, deadline time.Duration, done func(storedTransfer, error)) {
			readTransfer(client, transferID, deadline, done)
		},
		convert: func(stored storedTransfer, err error) (*kaldenv1.Transfer, error) {
			switch {
			case err != nil:
				return nil, convertError(err)
			case stored.record == nil:
				return nil, status.Errorf(codes.NotFound, "transfer_id=%d does not identify a committed transfer", transferID)
			case stored.record.Type != evidence.TypeTransfer:
				return nil, status.Errorf(codes.NotFound, "transfer_id=%d identifies a record of type %s, not a transfer", transferID, stored.record.Type)
			}
			body := &stored.record.Transfer
			transfer := &kaldenv1.Transfer{
				TransferId: transferID, Postings: convertPostings(body.Postings), Reference: body.Reference, ValueDate: body.ValueDate,
				CommitTimestamp: stored.commitTimestamp, CommitTime: FormatTimestamp(stored.commitTimestamp), Identity: stored.record.Caller,
				Reverses: body.Reverses, ReversedBy: stored.reversal.StartTimestamp, Force: body.Force, OriginalTime: body.OriginalTime,
				ExternalId: body.ExternalID,
			}
			if body.Capture != nil {
				transfer.HoldId = body.Capture.HoldID
			}
			return transfer, nil
		},
	}
}
